# Seeing one's own fill

**Problem.** A taker's certificate is complete one commit before the maker's group settles. A client that bought
0.1 BTC and at once sold it got a certified `insufficient_funds` up to 83% of the time, and reads of balances, orders and
books left the fill out. Likewise a post-only order was refused by the other group's last known price, which may be 100 ms old.

## Options

| Option | Why not, or what it cost |
|---|---|
| Answer the taker only once both groups have settled | A fourth commit on every taker's path. |
| The client passes its certificate along with its next action | Every client and HTTP program must carry a token, and a second client of the same trader has none. |
| **The group waits for the fills that it has pledged for** | Chosen. A certificate needs every participant's pledge, so the group already knows each fill that a client can have seen. |

The first two were reasoned about, not built.

## Choices inside it

- **No index.** What each undecided fill may change is worked out from the holds, at most twice in a commit, and only when
  something is short of funds or is being read. An index kept up to date would tax every fill for the sake of the few that wait.
- **No lists.** A waiter keeps only the height at which it arrived, and waits while a fill pledged below that height is open.
  So later fills cannot starve it, and one waiter is the same size whether it waits for one fill or ten thousand.
- **No new timer.** A fill is waited for until it is old enough to be appealed. After that nothing waits for it, so a long
  partition costs readers 2.5 s once, and not on each read.
- **A waiting action is run again from the start** in every commit. A refusal changes nothing, so this needs no second code path, and
  a revoked key or a passed expiry is found by the ordinary checks.
- **An upper bound on what the fills can pay** decides whether to wait at all. Without it every overdraft of a busy
  maker would wait, and during a partition would be told `in_doubt` though no outcome could help it.

## The payee that nobody knows

The first design waited only for fills that name the account. But a home learns whom it will pay from the maker group's
grant, and a fill can have a certificate before the home has that grant: from the panel, or from the home's own countersigners
([116](116-countersigning.md)). So such a fill counts for every account. In one room that only marks answers during a partition.
Between sites it makes a read of balances in a busy paying group wait for the fills in flight, which is up to one more round of the maker's group.
The other way was a read that may be wrong about a counterparty's account.

## Post-only

Accepting every post-only order and letting the match cancel it needs no new message, but turns `would_take` into a receipt and a
later cancellation, and a replacement would already have removed its old order. A probing fill has the same flaw. So the order
waits while its group asks for the present price. A post-only order that really crosses is now refused after three commits, not one.

## Several assets

Waiting does not make one account's balances in several groups consistent: a group that is read just before it pledges shows
nothing of a fill that another, read a moment later, shows in full.

- Reading twice and comparing totals fails on buy, sell, buy, which gives the same totals over a torn view.
- Comparing sequence numbers is safe, but a maker that quotes never stands still.
- A counter of fills is safe, but always costs two rounds.
- **Tallies** cost 8 bytes an account. The groups of a fill add shares that cancel out, so one round is usually proved whole. They
  also serve as that counter when only some assets are read, or when a fill settled across the change of rules.

Shares for each pair of groups are not enough. A sweep over four groups can settle one pair wholly and the other not at all, so its legs
also form a ring.

## Checks

`market`'s `waiting` tests cover each case, and `http_calls` buys and at once sells through another broker. In a third of the
simulator's seeds, each certificate is followed at once by six reads and by spending the proceeds.
