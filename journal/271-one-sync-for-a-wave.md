# One sync for a wave

## The problem

Every block waited for the disk. In one room a wave is the opener's block, the joiners' blocks and the votes: three syncs in series, each longer than a hop.
A probe that synced only the votes cut a taker's median to 0.76. But after a power cut its member would sign a round twice.

The floor is one sync: a certificate must rest on disks.

## Options

| Option | Result |
|---|---|
| Skip the round after a restart | If all lose power, no block of that round is left, and the next has no parents. |
| Sign it again if the others have not heard of it | A liar has heard, and denies it. It then holds twins of several honest members. |
| Sync the next block's links in the gap between waves | The same wait, but still two syncs, and no gain when waves follow closely. Reasoned only. |
| Proposals and votes as two kinds of message, with votes as the only parents | Sound in a small model. It would redo the commit rule, intake and fetching, and costs a rolling group a second signature in each round. |
| **One kind of block, with a role** | Chosen. |

A block may stand for its slot, vote, do both or do neither. The commit rule uses a block in three ways: as a candidate, as a vote, and as an opinion that counts for a direct skip.
A *proposal* is only the first. A *pass* is none. So a member may have signed both for one round, and no outcome depends on which one another has seen. An anchor's history is the same for all, whichever it holds.

The role is in the block's digest, so a link shows whether it is a vote even when its block has left memory.

## What followed from it

- **A round of votes is decided late,** by the votes on the next round. Parts could then never go with a vote, since an earlier round was always open. Two honest opinions of Skip fix a skip, so a vote now foresees two rounds. That also saves a round for seals while a dead member still has its slot.
- **A round with under two committed blocks orders nothing,** and the ledger sees no round that orders nothing. Otherwise a liar alone could make the commit that its own cancel waits for (J7).
- **The signing floor is a round higher** if a responder may have lost a proposal, since a forgotten block may have been built on that.
- **An end forces no round.** It asks for a wave as an input does. The switch for that round, and its search for promises, are gone.

## What failed

| Guess | What happened |
|---|---|
| Take turns whenever the group is in one room | With hops of 2 to 8 ms and a 0.5 ms sync, a commit took 29.5/41.4 ms against 24.2/32.1 with inputs in every round. Taking turns costs 3 hops and 1.5 syncs, and rolling 2.5 of each. So a member asks for bare votes only if the next wave is not due by then anyway. Between sites that is never. |
| Each member picks its role by its own round trips | Members near the threshold would differ, and every round would be thin. Each block says what its author wants, and all go by the parents. |
| A member that is late in two rounds running is complained of | One that holds up the proposals is then the first to vote, so it is late in every other round. The fault test with a member 25 ms slow failed. It is now two rounds of three. |
| A block of its own that the disk lacks puts a member in doubt, proposals aside | A checkpoint shows such a block too, with no role. A member that had lost only a proposal stayed in doubt, and with another gone the group stopped. One seed in 300 of the replica's simulation found it, and one in 400 of the network's. |
| A vote need not say that inputs are waiting | A second reading showed that a liar's twin can make one honest member vote and another stand. The liar and the second then made a commit, and a cancel with no delay passed the first one's claim. A holder whose slot is skipped now counts as having more. |

## What it gains by itself

A taker's p50/p99 in ms in one room, in six alternating rounds. Each row is on top of the one before.

| | 36 peers, 5,000 actions a second | Syncs an action | 16 peers, 16,000 a second | µs an action |
|---|---|---|---|---|
| Masks | 54/94, 52/92, 54/93, 58/102, 53/95, 57/95 | 0.73 | 72/154, 68/147, 70/152, 77/184, 72/163, 72/165 | 368 |
| Proposals unsynced | 48/85, 49/85, 52/94, 53/91, 53/92, 54/88 | 0.59 | 64/158, 73/171, 65/130, 74/145, 69/143, 72/158 | 363 |
| No forced round for an end | 44/83, 44/81, 44/81, 44/85, 46/85, 47/79 | 0.37 | 65/141, 67/134, 71/136, 70/173, 72/144, 59/129 | 325 |

The first gains little alone, since a forced round puts the next wave out of step, and that then takes two syncs. Together they give 0.82/0.87, and 0.95/0.89 under the heavier load.
In `crates/sim/tests/costs.rs`, with the masks, syncs fell from 9.6 to 4.1 an action on a quiet network, and from 0.25 to 0.11 on a busy one.

**The cost.** A crash can lose inputs that were in a proposal which reached nobody, as it always could those in the queue. A restart may take one more round.
A copy of a disk that lacks only a proposal now looks whole, and is.

## How it was checked

`order/model.rs` walks over the real commit rule and the real signing code, with any roles, a liar that keeps all that was sent, and power cuts at any step. No round may be decided in two ways, no mask lifted for a commit that is not made, and no
header or word signed unless two honest disks have its blocks. The exhaustive model of lost disks has the roles too. `crates/replica/plant-bugs.sh` plants six bugs in these rules.
The walks miss "proposals count for a direct skip" in 5,000 seeds, so that has a DAG built by hand.
