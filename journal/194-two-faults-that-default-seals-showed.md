# Two faults that sealing by default showed

Once clients sealed every order that can take, nearly every commit held a seal. Two old holes then showed within minutes. Both need a liar that forges blocks.

## A member that could never open a commit

**How we knew.** A test of races beside a liar failed on a crowded machine. We put it down to the crowd, and ran its replay on 32 quiet machines to prove that. One of those never finished. On one machine, 2 of 24 more
ended with a group stopped for good, long after the liar had turned honest. In both, one honest member was a few inputs behind the others.

**The cause,** by reading. A key needs the parts of three members. A member gave its parts with its vote, or else while the commit waited for them. With proof of a liar about, nobody gives them with the vote. A member that
already had the other three's, the liar's among them, opened the commit at once and so never gave its own. But the liar's were in a twin block, or a void one. The member that lacked it had two members' parts, for ever, and the group
could not certify without that member.

| Option | Verdict |
|---|---|
| Every member always gives its parts | A resting spare would make a block for each sealed commit, and be resting no more. |
| Count only parts in decided blocks | One more exchange for every sealed commit. |
| Send the key to a member that asks | It cannot check a key from one member, so it needs two answers and a new message. |
| **Remember the seals that one opened in silence, and give their parts once awake** (`c28b403`) | Chosen. A regular gives them at once, and a spare when it is called. |

After it 40 runs of 40 finished, against 37 of 40 before. That is thin evidence, and **there is no seeded test**: 10,000 simulator seeds and a search of liars alone did not reach the stall. The list is in memory and holds four commits. A member
that restarts from a checkpoint just then has lost it, and asking for the key would close that.

It cost nothing that we could see. With 2% of peers paused, on overloaded machines, 560 and 12,953 takers were refused with it, and 16,175 and 11,848 without.

## Two ledgers that differed

Seed 9032399, one of about 35,000, halted a member since its [two ledgers](122-signing-with-the-vote.md) gave different records. The real ledger never sees parts of seals, and passes over a commit that has nothing else. The copy that runs ahead
did see them. That was harmless while a guess needed some other input, but the block with that input can turn out void. The copy then ran a round that the real ledger skipped, and ended some waits one commit early. Both now drop the parts in one
function (`a0fbccd`), and the seed is a test.

## Still failing

With `--only liars`, seed 9523235 stalls a group for 314 ms, with a member that forges and equivocates at once on links with 20 ms of jitter. Nothing is wrong but the time. It is not traced.
