# Every header is kept for good

## The problem

Once a file's signers are replaced, only the present members can say that it is genuine. They could do so only while one of them held that commit (`bugs/kb8-files-after-handovers-and-pruning`).
For the same reason a newcomer could not take history from below a hole.

A file that has not changed has no path to anything later. So members must keep some bits of every commit, in any design.

## Options

| Option | Each commit | Each certificate | Verdict |
|---|---|---|---|
| Each header holds a Merkle root of all earlier ones, each handover signs one, and members keep digests | 32 bytes and 2 hashes, and 16 to 32 bytes kept | 32 bytes a header, about 40 a handover, and a path of up to 1 KB | Not built |
| Members keep digests, and copy them where two agree | 32 bytes kept | Nothing | One keeper is not enough, and a liar can stall a newcomer |
| Members keep whole headers, which prove each other | About 80 bytes kept, and no hash | Nothing | Chosen |
| The same, without `previous`, which can be computed | About 44 bytes kept | Nothing | It needs a file format of its own. Worth doing if the size comes to matter. |

I set out to build the first, which entry 180 calls the best end state. It would have replaced nothing:

- Its tree cannot cover history from before the upgrade, since members have pruned different parts and must sign one root. That history would still need inquiries, the search for ancestors and the rules for holes.
- The last commits of an epoch come after the root that its handover signs, so they need inquiries too, until the next handover.
- Files that carry vouchers must still verify.

What it alone gives is that a file which is renewed once verifies offline for good. With the chronicle, a stranger needs the network, or a file that was renewed since its vouchers' signers last changed. It can still be added on top.

The chronicle is a second instance of the history's files, and of its repair. So it has their checksums, salvage and scrubbing, and takes in old networks' headers from whatever history any member still has.
It deleted `repair/ancestry.rs`, a member's searches of its own history for inquiries, the rule of two present signers below a hole, and the wait for unproven history.

On real peers it took 45,348 bytes for 497 commits, or 91 each, with the files' framing. That is 8 MB a day for each commit a second, and 290 GB a year at 100 a second, on members with a retention too.

## Three present signers, not two

With guesses gone, two present signers looked sound: one is honest, and signs only what is decided. But decided by whom? Let an honest member miss a handover. The retired key and a liar are two faults in its epoch,
so they can lead it through rounds of their own, and it signs their headers. With three present signers two are honest, and one of those has certified the epoch's end. This is reasoned, and was not staged.

So clients, `verify` and streams now ask for all three. What is on its way at a handover is said again, or asked for again. A saved file needs the network after one handover, where it needed it after two. So does each old commit that a client reads:
after one handover a tester saw Python's `fetch_order` of 1,500 fills take 19 s for 0.8, and a statement 5.8 s for 0.3. A path to a signed root would spare those reads.
At first, 2 of 9 simulated handovers under 100 takers a second held 37 of them for up to 563 ms, until the stream's own resending. Now the new epoch's first commit says again
all that is on its way, and the longest wait in 18 handovers was 108 ms. A panel's witnesses keep the old rule, since a group that is cut off cannot say them again.

## Not done

A checkpoint still needs a second backer (`bugs/core-handover-leaves-one-holder-stuck`). Headers say nothing of checkpoints, so the chronicle cannot prove one.
