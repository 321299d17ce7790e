# Ready by denials

## The problem

[Entry 106](106-repairing-history.md) let two denials and two missed answers end a search, so that a group with an old hole and a dead member could be ready. But nobody should wipe a member of that group.
Testers paused the one keeper, waited for 4/4, wiped it, and [lost up to 283 commits](bugs/ready-with-gaps-after-a-pause.md). Two earlier fixes had each added a longer wait for one such case.

## Options

| Option | Verdict |
|---|---|
| More misses, or longer waits | Any limit loses history to a longer pause. Not run. |
| Never give a height up | A liar could hold the pass at one hole, and keep it from sound history below. Searches also wait for the pass. Not run. |
| A flag for each way of giving up | We found six ways, and the next would again count as a denial. Not run. |
| Record what each member has denied (chosen) | Passes give up as before. A member is ready only if each gap lies within all three others' denials. |

A denial outlasts its pass, so a member that dies later is not waited for. It lapses when that member reconnects, or reports that it has fetched history.
A liar can keep a member with a lasting gap from being ready. So the operator's commands no longer ask for that.

## What happens at each limit

| Limit | When it runs out |
|---|---|
| 2 to 16 s for an answer; two misses | The pass goes on below. Not ready, and asked again 2 s after the pass. |
| 5 minutes for a file that cannot be read; 1.5 s for an archive's read | The same. |
| One failed check, unproved commit, or repeated denial | That member is left for this pass. Not ready. |
| 20 s for one commit's parts | Another member gets a turn. The parts are kept. |
| 16 stripes, 80 MiB held, 3 checks, 8 requests at a donor | It asks later, or again. |
| A pack of 256 MiB | As a failed check. |
| Free space | It waits, is not ready, and says how much it needs. |
| The retention | It wants what pruning would keep. |
| 5 s for a look at the archive | Not ready. |
| The scrubber's rest, of up to a day | Only damage inside a file waits for it. |
| 16 gaps in a status | The count covers the rest. |
| A second for each member in a fetch | The next is asked too. At the end the answer is "away", "unreachable" or "overloaded", unless the others know better. |

## What testing found

On real peers under load, with two archiving keepers and two pruners, we lost a disk, an archive or a directory's files whenever all four said ready. Another keeper was paused, killed or without its archive for up to 30 s.
Format 5 was ready with 302 commits gone at the eleventh loss. The new rule lost nothing in two runs, of 8 and 13 losses.

We first meant to go by the space thread's look at the archive. But that can see an empty archive return a second before the store misses its files, so the store now says when it has counted them.
