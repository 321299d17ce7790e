# History was fetched in small pages from a member that was only far away

**Found by** the peer's test of lost disks, when the one book made history larger.

**How it showed.** A wiped member did not have its history back in the test's time.

**Cause.** A page grew only if it came quickly. From a member whose every answer lags, none did, however small.

**Fix.** Once the timeout is at its longest, a page that takes under two fifths of it is doubled.

**Test.** The peer's `disks` tests, unchanged.
