# A statement of several assets dialled its custodians without end

**Found by** an independent test of the operator's tools (`ops-statement-of-many-assets-dials-for-ever`). No release had it.

**How it showed.** With an edited order in each of four assets, and 30 ms to the peers, `statement` failed after 10 s and thousands of connections.

**Cause.** It searches through two named members of each asset, all at once. The client keeps six brokers, and made room by dropping one that was not yet sound: the one that another search was dialling.

**Fix.** A broker that a call has named is kept for 2 s, even beyond the six. The client then drops back to six.

**Cost.** For those seconds a client may hold as many connections as its calls name.

**Test.** `client` `searches_through_more_members_than_are_kept_dial_each_once`.
