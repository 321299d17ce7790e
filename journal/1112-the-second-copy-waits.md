# The second copy waits

**Built, and not in the program,** since it has yet to show a shorter wait on real machines. `trials/second-copy-waits.patch` has the code, its test and its docs.

## The problem

Between sites a stream goes by two routes, so that a slow or paused member costs no timeout ([123](123-the-moment-of-failure.md)). Both readers put it in a block. Words spare both copies, but only while they come in time, and they fail first when the hub is overloaded.
So the hub ordered its streams two or three times just when it could least afford to. On 40 machines at the peak its members ordered 22 to 78% of the certificates that they got. The most was in the run that tipped into refusals, where each sent 340 MB against 250 to 310.

## Options

- **No second route.** The fence now keeps a cancel behind every order that was opened, so fairness should hold. But each fault would cost a backup sender's timeout of up to 600 ms.
- **Drop the copy if another block has it.** [193](193-small-gains-each-by-itself.md) built that and took it out, since a liar's block may be void.
- **Let it wait, and drop it once the same records are ordered.** A certificate already waits for words like that, so a mate's block became a second way to wait for. We built this.

The copy waits unchecked until the round of this member's next block is decided, and one more if it sees the extract in a block by then. If the first route has not brought the same header and records in time, no copy waits for it for 10 s. A liar on the first route can so delay a stream by about three rounds, once in 10 s. Its own cancel gains nothing by that, since the answer to its fence is behind those records in the same stream.
A copy with fewer than eight records is ordered at once, so a quiet network meets a fault as it did. That number was not tuned. A later group's copy never waits, since only the ledger checks its signatures. Groups in one room are as they were: their first copy may wait for a wave, which no count of rounds shows.

## Gains

One pair of runs each, on three overloaded cores, so the waits mean nothing. Bytes are for each request to the hub.

| Streams ordered, bytes | Before | After |
|---|---|---|
| Words work | 257 | 249 |
| Words work, under more load | 331 | 309 |
| Words are mostly off | 790 | 415 |

In the last pair the hub ordered 2.4 of its partners' `Ready`s for each of its own before, and 1.3 after. So it gains nothing while all is well, and takes away one loop that feeds an overload.

On 40 machines at the peak a taker waited 1,352 / 15,401 and 1,493 / 15,417 ms with it, both with refusals, against 1,044 / 2,404 without. One of the hub's hosts had turned slow by then, and the program without it had just tipped twice too. So that shows no gain, and does not rule out a loss: with a slow first route, the second copy is the quicker one.

With the patch, the simulator's drills pass. Two of its seeds that are expected to fail, for a twin and for a forging group, did not fail, and we did not run them without it. It has had no outside test, and no run with a paused member on real peers.
