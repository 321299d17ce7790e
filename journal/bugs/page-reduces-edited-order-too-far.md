# The page reduced an edited order too far

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** A sale of 1 had filled 0.6 when its price was edited. The page listed it as 0.4 with nothing filled, and a reduction to 0.3 cancelled it.

**Cause.** The list left out what had filled before the edit, but a reduction's size counts that.

**Fix.** The page reads each order's details, and counts that part in both Size and Filled, as the command line and Python do.

**Test.** "an edited order is listed with what had filled before, as a reduction counts it", in page.test.js.
