# A spare that wakes is sent each block three times

**Found by** the counters of a run on 40 machines. A hub's spare read 12 to 17 MB a second where its mates read 9, and they relayed up to 3.9 blocks a second.

**Cause.** A member that gets a block from a third member takes its author to have withheld it, and asks the others to pass that author's blocks on for 5 s. A spare that has just woken fetches what it missed at rest, and took that for withheld. It went on asking in each later poll. So whenever it was awake, it got each block from all three.

A spare is called when its group is overloaded, so this added to the load of the members that were already late.

**Fix.** What a spare fetches on waking was not withheld, and a resting spare asks for no relay.

**Test.** `g7_a_spare_that_wakes_is_not_sent_each_block_three_times` saw 203 relayed blocks without the fix, and sees none. The gain was not timed by itself.

**A second cause.** A mate that takes the spare to rest while it works holds its blocks back, and on hearing otherwise sends only its last, if the rest are over 64 KiB. To the spare they were withheld, so that one author's blocks were relayed for 5 s. The spare now drops that belief once the author has sent it a later block. Sending all held blocks also worked, but adds to the load at the worst moment.
