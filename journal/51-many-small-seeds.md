# Many small seeds

## The problem

100,000 seeds in ten minutes on 20 cores allows 120 ms of CPU a seed, for up to 40 real peers.

## Signatures

A check takes 20 µs and a signature 7 µs ([03](03-signature-library.md)), and each block is signed once and
checked three times. Cheap stand-in signatures behind a cargo feature were not built. The simulator is part of
the release binary, so cargo would have switched the feature on for the peers too.

Instead the simulator's thread remembers the signatures that it made, each with its key and the hash of its
message, and skips their checks. Anything else, every forgery included, gets the real check. No verdict can
change, so the code is safe in a release build. A seed then cost about 80 ms, and about 110 ms once it had more
kinds of fault.

## What a seed draws

Each seed uses a random few kinds of action and fault, with tens of actions. Faults start a few message delays
after some action, since a fault at a uniform time nearly always meets an idle network. In the first 1,500 seeds
there were 2,581 records of a decision after an appeal, and 125 more for a pair of a sweep.

An over-faulted group needs no special peer. A fork is a second copy of all four members, shown to half the
other groups. A forger is a filter on the group's frames that alters stream messages and signs them again.

## What it found

| Seen | Cause | Fix |
|---|---|---|
| With one faulty member in each of two groups, a fill aborted at its deadline, in 5 of 6,000 seeds. | A stream that had timed no reply waited 1 s for each route, and two routes can be faulty. | The first wait is 300 ms. |
| A sweep whose offer was gone was refused as "aborted". A contended one would have lost its retry. | A partner's GiveUp overtook the third group's refusal. | A group now waits for the refusal. |
| The same abort on a warm stream, and once a crossed book whose matches aborted for ever. | Slow replies had taught the stream to wait up to 3 s for its turn, which kept the replies slow. | A turn is at most 600 ms. |
| A trader between two sound groups could not verify its fill. | An over-faulted panel group showed the client another record than the one that the participants had counted. | The participant's Decided encloses the acceptances. |
| A wiped member signed a round twice, in 1 of 20,000 seeds. | Another member held the first block, waiting for its ancestors, and left it out of its answer. | The answer includes it. |
| A fill seemed to be held 10.8 s after healing. | It took 4 s. Group time had run 7 s ahead of every clock: a member whose old block was ordered late was lifted to group time, and then credited with half the outage again. | Nobody is lifted while the clocks keep up. |
| A group stalled for 2 s after one crash. | The spare asked the dead member for chunks of a checkpoint. | Others take over its requests. |
| A group stalled for 260 to 340 ms at a handover. | The spare's supplier was the member being replaced, and the others were asked only after 250 ms. | The pause follows the round trip. |
| The spare stayed one commit behind in a quiet group. | Its request for certificates alone counted as a poll. | It does not. |

The aborts and stalls were found only by checks that no promise states: one faulty member a group must neither
abort a fill nor stall its group. The first guess at the 2 s stall, an open poll to the dead member, was wrong.

For the panel certificate, the other choice was to accept one acceptance fewer than a quorum. That changes what a
certificate proves, in every client. Enclosing costs a few kilobytes for each fill that a panel commits, and no
format changes.

## Checks that were wrong

"No honest member signs twice" first covered only members that kept their disks. Extended to wiped and
rolled-back ones, it failed in 11 of 3,000 seeds. In ten, the first block had been lost on the wire, and in the
other every member that had heard it lost it in a power cut. No rule could know of such a block, and nobody can
hold it against its signer. The check now counts a signature when another member hears it. For a member that
may lose its disk, it forgets a block once all who heard it have crashed. Members that keep their disks get no
such excuse, and the planted bugs in G3 and K1 are still found.

The stall check began with a flat 250 ms. Two seeds with slow networks exceeded it with no timeout involved: in one
the spare needed about 17 round trips of 22 ms, because the simulator's log segments are tiny. The limit is now
250 ms or 40 message delays, whichever is more. Every 2 s stall would still fail it. That was less strict, and
the stalls were real: [27](27-a-flat-stall-limit.md) restores the flat limit.

At `d2efed9` the 100,000 seeds from 9600000 passed. So did the 20,000 from 9800000 with
`--only copies,split,power-cut`, and with `--only clock,member,power-cut,liars,amnesia,relapse`. None of them met K2's last case.
