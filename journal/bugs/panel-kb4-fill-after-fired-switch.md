# A fill was made after its owner's switch had fired

**Found by** reading the code (the first half of KB4), and shown by an independent test of the panel (`panel-kb4-fill-after-fired-switch`).

**How it showed.** An ioc's grant was lost in a cut between its two groups. The buyer's switch fired, and its group gave the fill up. 2.3 s later the maker's group asked the panel, and the ioc traded.

**Cause.** A maker group that has granted is Ready, and the panel takes the first stance that it hears. Both groups waited 2.5 s from the Open, and the lower-numbered went first.

**Fix.** No rule can prevent that fill. If the switch's group is cut off, the maker's group cannot tell it from one that is Ready and holds a certificate, and must be able to finish without it.
So the `Stopped` record lists the fills under way, in the owner's history, and a `SwitchDone` says when they have ended and what they traded. No stop gives a fill up any more ([entry 235](../235-a-stop-lists-its-fills.md)).

Format 4 had the group appeal early instead. That mended a cut between the two groups alone, and only while the other had not appealed.

**Test.** `market` `switches::a_fill_that_is_made_after_the_switch_of_a_group_that_is_cut_off_is_listed` and the two after it. The auditor and the simulator check every stop's list.
