# Repairing history

## The problem

A member that jumps to a checkpoint had a gap for ever. Wiping each member in turn left none with the early commits, while `status` showed 4/4. Nothing read old
files unless a client asked, and an unreadable sector then stopped the peer.

## Files

A file was named by its first height and could hold gaps, so knowing what is missing meant reading every file's heads. An index of holdings would have to be kept in step.
We put the last height in the name, and start a new file at each gap. A listing is then the index. Fetched commits make files of their own, and a damaged file is split into its whole runs.
The price is one pass over the heads of the release's files, at the first start.

## Direction

Signatures alone would let repair go forward with the existing fetch. But retired keys can sign anything at old heights. Going down from a commit that the member holds, each header is fixed by
the one above. Signatures are still checked, because clients are given them. Below a hole that nobody can fill there is no header above, and a commit of an earlier epoch needs two senders.

## What "ready" means

An operator wipes the next member when the last is ready, so ready must include history. A member with a terabyte to fetch can vote long before that, so `working` was split off.

Waiting for all three others to deny a height would be safest. But a group with an old hole and one dead member would then never be ready again after a restart. Two denials and two missed answers are enough, and the member keeps asking.

## What testing found

- The first real-peer test never repaired anything. Three small checkpoints are fewer than the 128 rounds that members serve from memory, so the wiped member did not jump. Its assertion on repaired commits caught that.
- The planted bug that takes unchecked records passed 600 seeds, since the audit needs only one good copy. The one that is ready too early was caught only by a stall. The simulator now compares honest members' copies, and counts a wiped member's
  commits when it says that it is ready. Both bugs are then found within seven seeds.
- That count also failed the real code, at seed 38: a member was ready at height 48 of 50. We guessed that it lacked two certificates, and waiting for those did not cure it. Commits were also still with the executing thread. The first pass now waits for both.
