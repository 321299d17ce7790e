# A member kept another group's chronicle

**Found by** an independent test of the core.

**How it showed.** After a restore from the wrong backup, it called the true history of all three others forged, and never fetched it.

**Cause.** Only a header's height was checked.

**Fix.** A block's first header must be of this group, and its second must name the first, which shows the network. Every read checks that, since the scrubber may come much later. The file is set aside and fetched again.

**Cost.** Each block of headers that is read is unpacked once more.

**Left.** A block of one header, from the same group number of another network, passes. Repair below it then fails, and the member is not ready.

**Test.** `store` `headers_of_another_group_or_network_are_never_given_and_are_set_aside`.
