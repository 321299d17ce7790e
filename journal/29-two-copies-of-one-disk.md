# Two copies of one disk

## The problem

One seed in 100,000 (9348953 at `77489be`) had an honest member send two blocks for round 4. It had synced the first and
crashed before sending it. On an older copy of its disk it signed the round afresh, rightly, since nobody had heard the
first. Then it was started on the copy with the unsent block, and served that. It made no block in that run, so every rule
of [entry 26](26-never-signing-twice.md) held. We had thought only of disks that lose the past, and this one brought a past back.

No rule can stop the second signature. But sending a block for the first time is as good as signing it, and can wait for the same answers.

## Options

| Option | Verdict |
|---|---|
| Leave unsent blocks out of the replay, and offer them again when their round is due | The log's certificates may rest on the member's own vote, so the replay needs them. |
| Serve nothing until joined | A whole group that restarts would wait for ever. |
| Note on disk that a block was sent | The copy may be taken between the sending and the note, and it costs a write. |
| Keep them in the DAG, and hide them from answers and from new blocks' links (chosen) | Nothing new is stored. Each start works out again from the log which blocks nobody has linked to. |

The release waits for answers, not for testimonies that count. A testimony counts once the asker has come as far, which may need
its sender's hidden block, so three members would wait for each other. If one member never returns from a power cut, the
other three may now wait 0.5 s twice.

## What the fix broke

The old mix of faults met the case too seldom to test a fix. `--only copies` restarts a member in turns on two copies of its disk,
and finds the planted fault within 8,000 seeds. Mixed with power cuts it found two stalls, each within 4,000 seeds.

**Installing a checkpoint dropped the member's own later blocks.** Three members had their last votes only on their own disks, and
the fourth offered them a checkpoint just under those. Each installed it, forgot its vote, and could not sign the round
again. The fault was old, but members used to hand each other those votes before a transfer could end. They now keep what they have past the checkpoint.

**A member joined with a block still hidden.** We had argued that the fence is never below a member's own blocks, so that
passing it makes them needless. That holds only if both testimonies are true. One came from a member on an old disk and
one from the spare, so the fence was at round 7 and the hidden block at 21. The fence now covers hidden blocks.

A second reader, a model that had not written the fix, found three more faults in it, and each now has a test. Junk that a key had signed while
it lied hid its unsent block for good. A released block could build on one that stayed hidden. And an unsent vote that ended an epoch was
sent without its twin ever being seen. The last fix holds for one run only: after a further restart a lagging member could still be given that
vote. That is reasoned, not seen, and the commit rule would tolerate it.

## The case that stays

With partitions, the same mix meets entry 26's last case about once in 20,000 seeds: the lost block was heard only by a member that is
cut off. The simulator's check failed it, though no rule can avoid it, and a failure ends the run before the rest is checked.
The check now follows each restart. It passes a second signature only if the disk looked whole, exactly two members had testified,
K2's wait had passed since, and only the third had heard the first. The run then goes on, and shows that the group tolerates it.

The second reader agreed that the old check was wrong, but found our replacement too lenient. It took the member's word for its disk, and
accepted the short wait where the long one is due. Failing seeds of `--only copies,split` in 20,000, with bugs planted in `fb448fd`:

| Planted bug | Old check | Our first | Tightened |
|---|---|---|---|
| None | 1 | 0 | 0 |
| No wait (5,000 seeds) | 35 | 35 | 35 |
| A wait of 0.1 s | 1 | 1 | 1 |
| 0.5 s where 3 s is due | 1 | **0** | 1 |
| The fence lifted in doubt, with two testimonies | 4 | 3 | 3 |
| The fence one too low | 22 | 22 | 22 |
| The testified block ignored | 4 | 3 | 3 |
| The disk never doubted | 3 | **0** | 2 |
| Unheard blocks sent | 4 | 2 | 2 |

Where the old check has one more, it is the unavoidable seed, 1143. The last row also passes seed 6759, which was not traced. Only seed
1143 finds the two short waits, so the simulator is thin there.

An operator who restores a copy can close the case by marking it as in doubt.
