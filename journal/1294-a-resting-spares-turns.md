# A resting spare's turns

**Problem.** Two surge tests ask that no action waits 500 ms, from 2 s after a surge. They passed at 84e64642 and failed at c2c0500c, with 530 and 517 ms. At f6068fb6 one passed again (260) and the other had 703, 538 and 859 in three of its six runs.

**Cause.** In those three runs every slow action had a group's spare as its broker. A resting spare fetches blocks and certificates in clumps, and reported a whole clump of commits in one turn. It ends a surge about a second behind, and its turns then took 300 to 580 ms when the other members had long been calm. An action needs two turns of its broker. The limit on a turn's bytes counts blocks that are checked or decided, not commits that are reported.

No commit was bisected. Neighbouring rates give anything from 119 to 859 ms on one build, so any change of bytes or timing can move these tests. The first guesses were late bids that put a book down, and ends ordered behind streams. Neither was tested, and neither would single out the spare's clients.

**Choice.** A resting spare whose last answer was large ends its turn after 16 KiB of commits, and fetches no more until that backlog is done. A spare that is called is not limited. The two tests' runs now have 119 to 399 ms.

The longest wait after a surge, in ms, with no condition on the last answer. The 23 runs are 22 rates from 1,100 to 2,000 at format 6's speed, and 900 at today's. They include the failing tests' rates.

| Limit | Runs | Over 500 | Worst |
|---|---|---|---|
| None | 23 | 4 | 859 |
| 16 KiB | 12 | 2 | 591 |
| 8 KiB | 23 | 2 | 731 |
| 4 KiB | 23 | 2 | 999 |
| 2 KiB | 23 | 0 | 310 |
| 8,000 bytes, but the turn goes on to fetch | 7 | 2 | 615 |
| None, with quicker polls after 32,000 bytes | 7 | 2 | 954 |

2 KiB was best, but it failed both tests of fills at three times the best rate, and `censors_do_not_slow_an_appeal`. The condition on the last answer mended that drill. With it, 1 byte and 2, 4 and 8 KiB each still failed a test of fills, whose worst of three runs lies near its limit. Whether short turns cost fills or only reshuffle those runs is not known.

**So 16 KiB was picked because the tests pass with it, and the tail is not gone:** without the condition it was over 500 ms at 2 of 12 other rates. These tests can fail again on an unrelated change. A cure may be for a spare that is behind to send its clients elsewhere. The effect on real machines was not measured.

With [the valve](1251-a-valve.md#tests-that-it-touched) the tests of fills pass at 2 KiB too, so that is now the limit.
