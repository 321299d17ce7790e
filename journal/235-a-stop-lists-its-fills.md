# A stop lists its fills, and gives none up

## Problem

A fill could follow a fired switch, and no record told its owner ([the bug](bugs/panel-kb4-fill-after-fired-switch.md)). A maker's group that has granted must be able to finish
without the home, so no rule can prevent that fill. Four mechanisms only made it rarer: giving the fill up, an early appeal, a grace of 250 ms against traders who would reserve a book
for nothing, and a ration for switches that skipped the grace. The ration refused honest orders as `overloaded`.

## Options

| Option | Result |
|---|---|
| Keep all four, and add a list | Right, but a trader can still back out of a claim once it has seen where the price went. |
| The list alone (chosen) | A stop means "no new fill". The requirement that nobody backs out holds for takers too. |
| A new record for the list | The firing would take two records. A last field costs nothing when it is empty ([238](238-old-bytes-stay.md)). |
| A `SwitchDone` for every firing | Most firings find no fill, and accounts with no funds could then fill history. It comes only after a list. |

A `Stopped` record was in no account's history, so on a private network its owner could not find it. One that lists fills now is, and so is its `SwitchDone`.

The list comes from the owner's offers or from the group's fills, whichever are fewer. So neither a maker with a million offers nor a thousand switches in one commit costs their product.

## Cost

Two bytes, and 2 to 5 for each listed fill. No commit or message. A claim that was open at the stop can now trade for as long as any fill may last, where before it was mostly given up. `haste.rs` and two sections of the checkpoint are gone.

## What failed

Expiry gave fills up by the same grace, and that was deleted with the rest. `an_arriving_offer_does_not_take_what_is_offered_after_it_has_expired` then failed: a bid whose claim was held up by a cut
took an offer that was placed 300 ms after the bid had expired. Nothing lists the fills of an expiry, so its giving up stays (`fills/expiry.rs`).
Sending the expiry with the claim would do without it. But the maker's group would judge it by another clock, and one that is 5 s ahead would refuse every order that lives for less. That was not built.

Three tests used a switch only as a handy way to abort a rival's fill. Two now use a sweep whose other leg finds nothing, and one a home that hears nothing until its deadline.
