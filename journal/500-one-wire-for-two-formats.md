# One wire for formats 5 and 6

## The problem

Each format had its own wire, so an upgrade split the network. That had three results, the first two seen on real peers.

- Clients of the upgraded groups [got no lease](bugs/upgrade-waits-for-half-of-the-groups.md) until over half had upgraded.
- A fill that crossed [kept its locks](bugs/upgrade-keeps-locks-until-the-partner-follows.md) until its partner had upgraded too.
- A member of format 4 could not have asked mates of format 6 anything.

The released program of format 5 cannot be changed, and a patched one must make the same records as its unpatched mates. So all the work falls to format 6.

## Options

| Option | Verdict |
|---|---|
| Wire 6, and a group waits until over half will switch | The released program would not wait. It also lets groups hold each other up. |
| Wire 5, with the notice at once as before | The old group never applies a notice, nor anything behind it. But its own messages are acknowledged, so it takes the new group to be in reach and opens fills. Those need a panel, which may have upgraded. That locks more funds than before. |
| The same, with no acknowledgements | The old group then repeats only its first few messages, and its last word on a fill may never come. |
| Let the formats trade | Every change to claims would have to work against the old ledger, and an exported panel has lost its cases. |
| **Wire 5, and the notice waits until the other has upgraded** | Chosen. To an old group, a new one looks as if it drained for good. |

Only the last was built. The others were ruled out by reading the released code.

## How it works

A **hail** is an empty part of a notice under the *last* format's rules. That format applies it and does nothing. If it has swallowed one, its own hail still arrives when it upgrades, so the later of two groups always starts the exchange of notices.

Until then the stream holds only what the old format may hear: refusals of its fills, steps of carried fills, listings and admissions. Prices and questions wait in the link.

A carried fill ends early on words that would end it in the old format: a refusal, a decision, all Ready, or all given up.
That leaves mixed stances. The new group cannot concede, since rows do not say whether it had made a mark that can commit. Nor can it sit on the panel.
So between two groups it leaves the outcome to the old one. It sends a Decided that aborts, which binds only its receiver, and then an AskTop. The answer comes behind all that the old group has said of the fill, as a notice would.
The urging has a proof, which no true abort has, so a partner that has upgraded meanwhile ignores it. With three groups it would be unsafe: one could abort on it while another commits by the panel.

Mates state their rules in their hello. A member of format 5 that linked with upgraded mates would fetch their checkpoint.

## The model

The checks now deliver messages between formats, and demand that a fill of two groups ends once either has upgraded.

| Case | States |
|---|---|
| Two groups of four | 230,380 |
| Two groups that both pay | 346,417 |
| A lying maker | 669,883 |
| Three groups, with the home appealing (runs only when asked for) | 6.6 million |

**It found a split in the first design,** in which an upgraded home of three sent Certified as soon as all were Ready. A maker that heard that left its Ready out of its notice to the third group.
The third had the home's notice already, so it had heard everyone out, and aborted. A home now certifies early only while it has given no party its notice.

## What else failed

**Eight of the eleven tests of stored networks failed.** In the three that were looked into, a sealed order never ran. Rows do not hold the locks for seals, so each format deals anew within one epoch.
While an upgrade restarted every broker and client, nobody could hold the old ones. Now brokers learnt them from groups that switched a second later. See [that bug](bugs/upgrade-leaves-old-locks-in-use.md).

## What it costs

- Fills resume one round trip later, since a hail now comes before the notice. They are refused meanwhile, where they used to wait.
- What passes between groups, or to clients, may only gain variants. A broker seals a request that a late group could not decode, since that group would drop the whole frame.
