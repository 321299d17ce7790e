# Previews

**Not in the product.** It is in [a patch](trials/previews-and-slow-member.patch), with [1064](1064-a-slow-member.md) and the manual's rules G8 and G9. It won on one large machine, and not yet on the 40. Nobody else has tested its two new messages. With the patch two tests fail:

- `g7_a_spare_that_wakes_is_not_sent_each_block_three_times` meets [what is left of that bug](bugs/woken-spare-gets-each-block-three-times.md).
- In `at_half_as_much_again_a_network_does_its_best_*`, cancels' p99 is 2,034 ms. That was not traced, nor run without the patch on that commit.

**Problem.** With [the vote first](1061-vote-first.md), a hub's round still took about 80 ms. Members are in step, so both mates' blocks come at once, and the vote waited for their transfer, their decoding, half of their signatures and their new sealers. That was 17 to 20 ms a round, and it grows with the round.

| Option | Verdict |
|---|---|
| Vote unchecked, and give the parts a round later | Three rounds for a commit, and J5 would wake the spare for each. |
| Send inputs ahead, and the whole block too | A third more bytes from the busiest machines. |
| Separate batches that blocks name by hash, as in Narwhal | It changes the log, fetching and recovery. |
| **Send inputs ahead, and leave them out of the block's message** | Built. The block, the log and fetches are as before. |

A block's halves now alternate, input by input, since its middle is not known until it is made. A preview is not signed and proves nothing. What was decoded and checked is used only if the signed block's payload begins with the same bytes. A liar can make a mate check 1 MiB between two of its blocks, which is less than a block may hold.

A mate sees plain inputs up to a round sooner. Those were already visible to the member that took them, and seals stay sealed.

## Figures

A taker's p50 / p99 in ms. First, 15 hosts of two cores on one machine, with 88 peers at 34,000 actions a second. One build ran the arms in turn.

| | Without | With |
|---|---|---|
| A taker | 1,108 / 1,905; 1,012 / 1,663; 898 / 1,913 | 660 / 1,104; 715 / 1,133; 697 / 1,196 |
| The hub's mean round | 84; 79; 76 | 60; 63; 63 |
| Its turn and sync | 18 to 20; 17 to 19; 14 to 17 | 7 to 8; 7 to 10; 7 to 9 |
| Its blocks a second | 9.8; 10.8; 11.3 | 15.2; 14.3; 14.4 |
| Actions refused | 211; 76; 177 | 11; 4; 3 |
| All peers' cores | 14.3; 14.4; 14.2 | 14.2; 14.4; 14.4 |

Earlier, on the 40 machines at the peak, it won two pairs of five and lost three, two of them badly:

| Seed | Without | With |
|---|---|---|
| 7109 | 869 / 1,925; 767 / 1,350 | 753 / 1,292; 666 / 1,196 |
| 7110 | 927 / 1,907; 876 / 1,780 | 1,501 / 5,333; 1,092 / 2,249 |
| 7111 | 746 / 1,333 | 823 / 1,399 |

In the worst of those, one member was slow and [the spare got each block three times](bugs/woken-spare-gets-each-block-three-times.md). The second was mended before the first table. After that, on machines with one very slow hub host, seed 7110 tipped into overload with neither this nor [1064](1064-a-slow-member.md), with that, and with both: 1,571, 1,628 and 1,491 at the median, and about 15,400 at p99. **So the 40 machines have shown no gain.** Quicker rounds are more rounds, each with some 60 frames at a hub, so previews can only tax a member that has no time left.

## What stands in the way

A hub's round is about 60 ms for a hop of 40. On the 40 machines its hosts are 85 to 90% full, and its loop and its ledger each wait for a core about as long as they run. A commit's execution, 40 to 60 ms, is on a taker's path once or twice. Less work for each action is the only cure that we see on two cores.
