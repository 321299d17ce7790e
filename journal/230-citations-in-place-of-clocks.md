# Citations in place of signers' clocks

## The problem

A stop or a refusal must bar what was signed before it. The ledger remembered one for four minutes, which is as long as a request lasts by its own stamp. On real peers, with `prepare --time`:

- An order and a grant from a clock 5 minutes fast outlived a cancel-all and a revocation.
- A transfer from a clock 5 s fast ran after its retry was refused, and an invoice of 100 was paid 200.

Three patches had each moved the line. The cause was that a request could cite no height. One that was signed early on a fast clock then has the same bytes as one signed later on a right clock.

## The rule

An order, and any try under a client id, must cite a recent commit (O8). Nobody can cite a commit before it exists, so that proves the request young. A stop is kept for exactly as long as a citation can be older than it.
This deleted `OldStops`, the limit on `admit_by` less the stamp's time, and every use of a stamp's time to decide whether something runs.

## How a citation ages

| Option | Result |
|---|---|
| From the cited commit | Not built. A quiet group has no recent commit. |
| From the next commit, by the group's time | Built first. `a_sweep_fills_though_a_group_that_pays_is_minutes_ahead_of_its_home` failed: one leap of the group's time spoils every citation that is on its way. |
| By uptime, in which no gap counts for over a second | **Chosen.** A quiet group's citation lasts for 240 commits, however long those take. |

Stops and refusals are filed by uptime too. By the group's time, a quiet group would have kept up to 240 buckets, and an order looks in each. It keeps five.
Stops then last longer in a quiet group, which barred a program that numbers one session from 0 at each start. So after four minutes of real time a citation overrules the sequence number.

## Grants

A cold key needs longer than four minutes, so a grant's citation may be old. An account's settings keep its last revocation's height for good, with or without funds.
An owner with no room for settings keeps nothing. The group keeps one height for all such revocations, and a grant that cites less must be recent. In a group with room that height is 0.

## The switch

Two programs' armings were ordered by their stamps' times.

| Option | Result |
|---|---|
| Every setting must cite the last | Built. It broke `two_programs_may_keep_one_switch_armed_at_once`. |
| An arming that only brings the firing forward always runs | Not built. A held arming would undo a later disarming, and cancel a book. |
| It must cite the last, unless the switch is armed for the same time | **Chosen.** Either order of two such armings gives the same state. |

So an arming can be refused for its citation, which a cancel, stop or revocation cannot. The libraries then sign it again, at the cost of a round trip. A renewal that a broker has held back can now put a firing off once, by as long as it was held.

## An upgrade

The importer carries no stops, refusals or revocations. The first commit makes every earlier height too old to cite, which needs no rows.

## Cost

A checkpoint has 241 more pairs of numbers, under 2 KB, and no longer an entry for each account that has ever stopped. An order has one comparison in place of a lookup in `OldStops`.
Requests are no longer, and there is no new commit or message. Entry 233 has the clients' side.

This change was not timed by itself. With the rest of format 5's fixes at `b9fb0234`, on one machine with 9 assets and 5,000 actions a second, a taker's median and p99 were 68/120, 66/120 and 65/114 ms. At `e491091` they were 67/128, 66/116 and 66/114.

## What is left

A signer that invents a height can still have it come true while its request is held. Citing the header's hash would end that, for 16 more bytes in each request and in each `--seen`. Only the signer's own orders are at stake.
