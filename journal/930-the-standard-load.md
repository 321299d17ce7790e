# The standard load

## The problem

The generated load was kinder than real traders, in three ways.

- **Nobody edited.** Makers cancelled and quoted again. A replacement takes another path through the ledger, and one that crosses holds up other takers.
- **A few clients sealed for everyone.** A member pays three scalar multiplications for a sealer that it does not know. A replay had one for each sending thread and group, so it never paid.
  An earlier probe made members act as if each key had its own. A new sealer cost 152 µs, and a hot member's cost at 10,000 actions a second rose from 22 to 47 µs an action.
  At the peak on two cores, takers' p99 was 1,782 to 2,114 ms with 13,000 to 26,000 refusals, against 186 ms and none.
- **Headline runs had public accounts and no client ids.**

From `d6cc0508` on, figures are for `scripts/standard-load`. That commit has format 6's peers unchanged, so it is the baseline.

## Edits

| Option | Verdict |
|---|---|
| Rewrite a finished trace: put off each cancel until its owner's next quote on that side of that market | The earlier imitation. The generator's book never sees the edits, so its tags and its count of fills are wrong. A cancel in a quiet market is put off for long. Chains had to end at three. |
| Send the edit when the cancel is due, and skip the next arrival of any kind | Not built. It drops takers and retail quotes too, and makers' share of the load grows. |
| **Send the edit when the cancel is due, and leave out that maker's next quote** | Chosen. As many offers begin and end as before, from the same traders. |

Edits draw from a random stream of their own, so `edits=0` gives the old trace. The hashes were equal to format 6's for a plain trace, and for one with a surge, races, sweeps, stale claims and a fault.

With 60 assets, 40,000 actions a second and 20 s:

| | `edits=0` | `edits=0.5` |
|---|---|---|
| Quotes | 400,018 | 320,145 |
| Cancels | 287,736 | 205,216 |
| Edits; those that take | | 80,454; 1,650 |
| Takers | 111,293 | 109,476 |
| Instant fills | 179,842 | 179,845 |
| Rate, with an edit as two | 39,962 | 39,962 |
| Six busiest traders | 50.0% | 50.0% |

So the network gets a tenth fewer lines at the same rate. Crossing edits' fills come out of the takers' share.

An edit's size is a fresh quote's, plus what its chain has traded on the instant exchange. Otherwise O3 would have it refused or shrunk after a partial fill.

An edit's id covers the id that it replaces. The first patch worked that out by recursion at each use, which is quadratic in a chain, and overflows the stack on a long one.
It also lacked the chain when one host claimed another's edit by name. Each sending thread now keeps its edits' ids, and a host's plan has the chains that it names.

## Own sealers

| Option | Verdict |
|---|---|
| The probe: a member mixes the trader's key into the name under which it remembers a sealer | It changes the peers, and would hide any fix that goes by the real sealer. |
| A whole client for each trader | Not built. Hundreds of thousands of TLS connections would time the replayer. |
| Make each sealer at its first use | Not built. Four scalar multiplications for each would delay a thread that sends for thousands of traders, and that delay would count as the network's. |
| **Read the locks before the start, make the sealers on all cores, and give them to the shared client** | Chosen. The client uses one only if its locks are those that it has verified itself. |

Traders still share connections, sessions and verified headers, so brokers have it easier than with real clients. Retail gtc orders are sealed too, so most sealers are for quotes, and not for takers.

## What each part costs

These are 16 peers in one room, at 2,000 actions a second for 10 s, with 200,000 traders, private accounts and client ids. The profile is `timing`. All ran on four cores that other work shared, so **the waits are only a hint**. Each cell has seeds 1 to 3.

| Load | Sealers | A hot member's CPU, s | All peers', s | Takers' p50, ms | p99, ms |
|---|---|---|---|---|---|
| Old | | 2.3, 2.5, 2.2 | 27, 29, 26 | 31, 36, 28 | 52, 63, 46 |
| Edits | | 2.2, 2.4, 2.4 | 25, 27, 28 | 27, 30, 31 | 50, 58, 51 |
| Own sealers | About 8,900 | 2.4, 2.8, 3.0 | 26, 30, 33 | 39, 36, 43 | 79, 74, 82 |
| Both | About 8,900 | 2.8, 2.9, 3.0 | 31, 31, 33 | 53, 36, 45 | 133, 90, 91 |

Edits cost nothing that shows at this rate. Sealers add about 0.5 s to a hot member, which meets about 40% of them. That is about 140 µs each, near the probe's figure. The clients' time did not grow: 2.3 to 3.0 s without, and 2.2 to 2.8 s with.

In one run of each, p50 and p99 in ms:

| | Taker | Edit that takes (43 sent) | Edit | Cancel |
|---|---|---|---|---|
| One room | 51, 95 | 84, 142 | 58, 101 | 59, 108 |
| Three sites 80 ms apart | 459, 867 | 815, 1,028 | 463, 904 | 472, 990 |

An edit that takes waits nearly twice as long as a taker, as its old offer must close first.

## Limits

- A trace cannot react. An edit whose offer has filled on the real network is refused as `nothing_to_replace`, and so is the rest of its chain. That was 0.4% of edits in one room, and 1.2% between sites. These refusals are the market's, and say nothing of capacity.
- An edit that is refused for load, or never sent, leaves its old offer in the book, since the later cancel names the edit.
- A maker's crossing edit is marked as a quote, as all its gtc orders are, so it travels plain unless it shares a request with an order that is sealed.
- The sealers serve one set of locks. After a handover or an upgrade, a replay seals as it did before.
