# A mark for the log

## Three faults with one cause

The log had no name of its own, and judged whether it was old by circumstance: each file's inode, and the status time of `identity` (entry 105).

- Another group's file was read as part of it. If its batches had higher numbers, its floor deleted the member's own files.
- `tar --atime-preserve` resets access times, which changes the status time. The member doubted a sound disk.
- Raising the disk's version rewrites `identity`, so every member would have doubted its disk at the next upgrade.

## Options

| Option | Verdict |
|---|---|
| Check entries' signatures at the start | A fellow member's file passes, and it does as much harm. |
| Set aside any file that is a copy, if others are not | After a restore the two kinds are rightly mixed. It is kept for logs of version 2, which have nothing better. |
| Compare status time with modification time | `cp -a` over a file and `tar` reading it leave the same times. Only the contents differ. |
| Space reserved past a file's end, which a copy's truncation frees | Not every file system has it. |
| One mark, whose name says how far the log has reached (chosen) | It measures the loss itself. A copy over a directory adds names, and takes none back. |

The mark holds the owner and a random number that is in every log file's name. Its own name holds its inode's fingerprint and the count of synced batches.
A thread renames it each second, with no sync, since an old name only claims less. It replaces the fingerprint in each name, the file `accepted`, and the empty batch
that ended a clean run. It also notices `rsync --inplace` and a deleted last file, which nothing did.

A fellow member's checkpoint was the same kind of fault: a true state, with a place in the wrong log. Checkpoints now name their owner.

## A snapshot of the volume

No design can notice this from the disk. Take a member whose power fails at time *t*, and another that runs on, signs more, and is then restored to a snapshot from *t*.
They start with the same bits, inodes and times. The first must sign again, or no group would outlive a power cut. So the evidence must lie outside the volume:

| Where | Why it does not close the case |
|---|---|
| A file on another volume, or the boot id | A machine's snapshot takes them all back, and a new machine has none. |
| The wall clock | A long power cut looks the same. |
| A counter in a TPM | It would, with a write for each block. Those take milliseconds and wear it out. |
| The other members | This is K1, and it is what we have. |

Any member that heard a later block shows it, and the restored member then doubts its disk. That was so before, but it said nothing, so the restore seemed unnoticed.
It now logs it, and a test restores a snapshot on real peers to see that.

What is left is entry 26's case: the only member that heard the lost blocks is silent too. The two others and the disk then tell the story of a power cut after which one
member never returns. Waiting for all three after every unclean stop would close it, but then a group with one member away halts when another is killed and restarted,
which is far commoner. And a snapshot of a cleanly stopped member would still pass. The member counts as the group's one fault, and `doubt` lets an operator rule even that out.
