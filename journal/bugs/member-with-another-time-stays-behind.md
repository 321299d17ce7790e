# A member that staged another time stays behind

**Obsolete.** It lay in the released program of format 6, and a network of that format now upgrades with a stop. It was seen once, in Python's tests, with no log. The cause is from reading.

**How it showed.** Three members staged a past time, and the fourth a time in 2100. The three upgraded. The fourth had exported its rows, but had no signed export two minutes later.

**Cause.** Release 0.6.0's export is made again, so a member hands over as soon as its ledger has ended, and waits for no signatures. It finds that out by asking the staged program, which it does only if its own time has passed or it is not working. A member with a later time asks nothing, and the mates whose signatures it waits for have gone.

**Way round.** Stage a past time at that member. Its group works meanwhile, with three members.

It has no test, since it needs the fourth to end its ledger after its mates have left.
