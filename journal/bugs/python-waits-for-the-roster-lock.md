# Python waited for the roster's lock without limit

**Found by** an independent test of programs that share a folder.

**How it showed.** A program that was paused while it saved the roster hung every other program's calls, cancels too. A CCXT call followed by a process pool hung 3 times in 10.

**Cause.** `flock` blocked the event loop. A process that was forked during a save inherited the open lock file, so closing it in the parent freed nothing.

**Fix.** A save only tries the lock. If that is taken, a task tries again every 50 ms, and closing the client gives it a second. The lock is released by name, which also ends a child's hold.

**Cost.** A program that ends beside a paused holder does not save what it has learnt, and warns of that.

**Rejected.** Waiting on a thread would leave one that cannot be joined at exit.

**Test.** The first three tests of `test_processes.py`.
