# A fill was made after its owner's switch had fired

**Found by** reading the code (the first half of KB4), and shown by an independent test of the panel (`panel-kb4-fill-after-fired-switch`).

**How it showed.** An ioc's grant was lost in a cut between its two groups. The buyer's switch fired, and its group gave the fill up. 2.3 s later the maker's group asked the panel, and the ioc traded.

**Cause.** A maker group that has granted is Ready, and the panel takes the first stance that it hears. Both groups waited 2.5 s from the Open, and the lower-numbered went first.

**Fix.** `Rule::PromptAppeals`, as far as it can be had. A group that gives a fill up for a switch appeals after 0.5 to 1 s, unless the other has conceded by then. It does so at once if the fill is 2 s old, also if it had given up already.

The rest has no fix. If the switch's group is cut off, the maker's group cannot tell that from a group that is Ready and holds a certificate. It must be able to finish without it, or its escrow stays locked for the whole cut (KB16). Nor can a switch undo an appeal that the other group has begun, 2.5 s or more after the Open. The order has no answer until its fill has ended, and from 2.5 s on reads name that fill as in doubt.

**Cost.** An appeal to every group for each such fill whose other group takes over half a second to concede.

**Test.** `market` `switches::a_group_whose_switch_has_fired_is_the_first_to_ask_the_panel`. `known_issue_a_fill_is_made_after_the_switch_of_a_group_that_is_cut_off` is expected to fail, as is `known_issue_a_fill_is_made_after_a_switch_if_the_other_group_has_already_asked_the_panel`. The script took a balance in escrow as its sign that the ioc was under way. That read now waits for the abort, so a copy looks at the offer's claims instead.

**Not chosen.** Listing such fills in the `Stopped` record. Released clients reject a new field.
