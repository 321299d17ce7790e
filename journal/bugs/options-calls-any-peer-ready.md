# `OPTIONS /ready` calls any peer ready

**Fixed.**

**Found by** an independent test of format 6 with other people's tools.

**How it showed.** HAProxy's `option httpchk /ready` asks with OPTIONS, and takes any 2xx for health. It kept a peer whose group was down in its pool.

**Cause.** Every OPTIONS was answered as a browser's preflight, with 204.

**Fix.** `/ready` and `/health` answer OPTIONS as they answer GET, on both ports and at a broker with no seat. A page that reads them needs no preflight. Refusing every OPTIONS that is no preflight was not chosen: that check would then never pass.

**Test.** `a_load_balancer_that_asks_with_options_gets_the_same_answer`.
