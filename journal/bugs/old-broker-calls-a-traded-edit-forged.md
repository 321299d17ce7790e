# A broker of release 0.6.0 called a true answer a conflict

**Obsolete.** A network of format 6 now upgrades with a stop, so no such broker serves an upgraded group. A tester found it with `ops7-old-broker-calls-a-traded-edit-forged`.

**How it showed.** While groups upgraded to format 7 in turn, an edit that traded was answered `conflict` over HTTP, by a broker that had yet to upgrade.

**Cause.** A bid with no claim takes in a match that the keeper opens. The old check of answers wanted an order to be the claimant of each fill that it listed.
