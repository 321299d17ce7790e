# One book, with one keeper

## The problem

Each of a market's two groups ordered half of its book, and heard of the other half only after a trip. So each half kept
waiting for the other, by lines, places, borders and matches. Ten open bugs of priority came from that, and each wait that
was added for one had jammed something else ([760](760-a-place-for-every-edit.md), [761](761-what-feeds-a-jam.md),
[762](762-waits-that-were-tried.md)).

With no edits the ledger was at its floor of three commits. Edits showed the cost. These are takers' p99s in the ledger's
`load`, in made-up time, at 12,000 actions a second between three sites, over three seeds.

| Cancels that become edits | p99, ms |
|---|---|
| None | 491 to 496 |
| One in 4, none of which crosses | 690 to 819 |
| One in 20, of which 8% cross | 1,028 to 1,075 |
| One in 4, of which 8% cross | 1,451 to 1,554. Over a fifth of the crossing ones were refused. |

On real peers with no fault, up to 30% of takers failed beside makers who edited. After a surge, a market went on refusing
up to 55%. Treating a crossing edit as a cancel and a new order would have halved that harm, and kept every bug. So we
wanted one order of events for each market, and modelled two ways to get it.

## The candidates

**A keeper.** The base asset's group runs one plain book. The quote's group escrows its orders as before, and sends them
there. The book only chooses who trades with whom. Money still moves by fills, which each group checks against its own
escrow, so the panel and certificates stay.

**A merge.** Both groups send each other their orders in stamped pages, merge those, and run the same book. Each pledges
in advance the offers near its best price, its *band*. So a taker has its certificate in two commits. A pair that loses
touch agrees through the panel on a last page, and undoes what came after.

Both ran only as models, in made-up time, with eight groups at three sites. Neither model had liars, fees, granted keys,
cancel-alls or shared escrow. The figures are takers' p99s in ms, for the worst of three seeds. Three bare commits take
530 in the models, and 496 in `load`.

| | Two halves, in `load` | A keeper | A merge |
|---|---|---|---|
| No edits | 496 | 543 | 397 |
| One cancel in 20 an edit, about a tenth of which cross | 1,075 | 699 | 438 |
| One in 4 | 1,554 | 769 | 494 |
| In one room | | 45 | 41 |
| Beside 100 sweeps a second, which the models decided differently | | 976 | 787 |
| Commits for a bid that rests; a cancel; an edit that takes | 1; 3; 5 | 3, or 1 as a quote; 3; 5 | 1; 3; 3 |
| A cut-off group's cancels that stay locked | | None, or up to 6% in a volatile market | Up to 36%, or all in a volatile market |
| Takers refused 1 to 3 s after a surge | | Up to 7%, and then none | None |
| Lines deleted; rewritten; new, as estimated | | 4,200; 4,500; 2,000 | 4,900; 4,100; 3,000 |
| New timers | | 3 | About 10 |
| Who sees the owners of resting orders | Their own group | The keeper too | Both groups, and on appeal the panel |

## Why the keeper

The merge is about a quarter faster at the p99, and we found no way for it to lose an atom or split a fill among sound
groups. But it replaces the atomic commit, which worked, and the keeper replaces only the matching, which did not.

- **Its certificates are weaker.** After a break they rest on a Merkle root that the panel cannot check. So one
  over-faulted group could certify a trade at any price for a sound group's trader. That is reasoned, not run.
- **The band freezes more than was first thought.** Its own first figure was 0 to 16% of a cut-off group's cancels. At the
  peak a second reader got 5 to 22%, and 19 to 36% when one taker in 100 was 30 times as large.
- **Its heartbeats are free only at the peak.** With 60 groups and 480 actions a second, the hot group handled about 7,000
  pages a second. The keeper needed 580 extracts.
- **Only new clients gain.** Funds and old clients still take three commits. With no band, as in any network of two
  groups, they take four: 673 ms.
- **There would be two commit protocols,** since sweeps keep the old one. Each needs a model check with liars.
- **Nothing works until all of it does.** The keeper could be built beside the old path, behind a test network's flag.

A bug in the keeper's book gives a wrong trade within signed limits, or a short fill. A bug in the merge's undoing could
void a certificate.

## What it costs

- A bid that rests is answered in three commits, unless it is marked as a quote.
- A switch, or a bid's expiry, can be followed by trades for one exchange between the groups.
- An edit of a bid cancels it if the keeper is out of reach.
- One who loses a race for a bid has the keeper's refusal, but no place among that bid's claims.
- A granted key ends only its own offers by self-trade.
- The keeper's custodians see who owns each bid.
- An edit that takes does so as of its arrival, and rests as of its fence. That showed in 119 of the model's 300 calm
  seeds, and in 132 of the merge's.

## Wrong guesses

- **That a receipt could answer a bid.** A seller who has seen it can reach the keeper first. In the model 0.5% of actions
  then went before one that was already answered, and 2.4% with slow gateways. With the keeper's ruling as the answer, none did.
- **That a cut needs orders dropped and sent again.** Streams lose nothing, so the book just catches up. Takers were served
  0.45 s after a cut of 14 s.
- **That the hot group would do less.** It keeps no book, but sends every order out.
- **That two commits could be added later.** A buyer's order must go to the keeper and back. The book, its entries and its
  audit would carry over to a merge, but not the fills.

## What would reopen it

A merge is worth a trial if a quarter off the p99 matters more than frozen offers, and a throwaway one gains at least a
fifth on real peers. If over 1% of real takers are edits that cross, first try letting those skip the fence.

The entries after this one have what was decided while building it, and the figures from the real ledger.
