# `dev` could serve its page on a port that browsers refuse

**Found by** running the page's tests many times beside other networks. 5 of 15 runs failed.

**How it showed.** Chromium gave `ERR_UNSAFE_PORT` for the URL that `dev` had printed.

**Cause.** `dev` takes the lowest free ports from 10,000. With a few networks on one machine, the page's could be 10,080, which browsers block.

**Fix.** That port is passed over.

**Cost.** None.

**Test.** `no_port_is_one_that_browsers_refuse`.
