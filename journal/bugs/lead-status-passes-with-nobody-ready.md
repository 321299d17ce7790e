# `status` exits 0 while no member of a group is ready (not a fault)

**No bug.**

**Found by** a reading of the code.

**How it shows.** On real peers, each member of BTC lost another file of history, and had no room to fetch it. `status` showed 0/4, said of each member what it lacked and to wipe no other, and exited 0. An order then filled.

**Why it stays.** Format 3's manual lists what makes `status` exit 1, and each is a reason that a group does not trade or is slow. Exit 0 takes a certified read through a member, so it cannot come from a group that serves nobody.
A script that waits for it before trading would otherwise wait for hours of repair. Nor would a change make it safe to wipe a member on exit 0, which 3/4 gives too.

**Change.** The manual now says so. After each of five starts of a whole network, the first exit 0 came with 4/4, and an order filled at once.
