# On a starved core, escrow outlasts a healed split by over 10 s

**Partly fixed.**

## Found

By an independent test of the core, with the script `core-healed-split-holds-escrow-on-few-cores`.

## How it showed

15,360 iocs were in doubt in an even split of four groups, with all 16 peers on one shared core. Escrow was free 11 to 36 s after healing. On three cores it took 8.4 s.

## Cause

A profile was flat, with no function over 7%. A count of the messages showed two storms.

- **The partners' streams hardly drained.** A batch that had no answer within 500 ms was followed by a probe of 8, which took its place. So if answers took longer than that, as they also do on slow links, no batch grew past 64 messages. The backlogs had 15,360 and 30,720.
- **So the panel ended each fill alone.** Proposals to commit travel alone, and the two sides outbid each other. Each promise that shows a bundled proposal carries all its 128 cases, by three routes. One member sent over 200 MB.

## Fix

- Under `Rule::DrainingStreams` a late answer to a batch still counts, and a stream that is out of reach goes from the probe to full batches (R2).
- Under `Rule::PartnersAgree` a Ready group pauses its appeals for 5 s when its partner is back and a large backlog drains (P8). The partner's GiveUp then ends each fill with a few bytes.

## Trials

The same case, with the peers moved to one core as the split heals, on a busy machine. Each figure is one run, in seconds until no fill is open.

| | Debug build | Optimised build |
|---|---|---|
| Format 3 | | 22, 26 |
| Before | 63 | |
| Late answers count | 62 | |
| And the pause, with batches growing eightfold | 11, and 16 with 14,336 fills granted | |
| The same, growing 32-fold | 13, 17, 21, 23, 26 | |
| With full batches at once, each of which renews the pause | 9.3, 9.5, 10.3, 10.3, 10.4, 12.7, 13.2, 16.4 | 6.6, 8.7, 9.2, 10.4, 11.2, 12.2 |

What did not help:

- Sending a large backlog by one route in place of three: 8.3 to 14.3 s in six runs of the debug build, on top of the fix.
- Bundling promises that show one proposal: 48 s against 36 s, in a run each without the pause.
- Pausing the side that has given up as well: 14 s against 10 s. Its appeals are bundled, and end its fills sooner than its partner's longer backlog does.

## Cost

A partner with a backlog of 1,024 messages that is heard once and lost again delays its fills' appeals by up to 5 s. An over-faulted one can do so for each full batch.

## What is left

It can still take over 10 s. In the runs that were counted, each fill cost about six messages and no appeal of its own, so the rest grows only with the number of fills.
If a quorum is back well before the partner, the appeals must go on, and each still travels alone.

## Test

`a_healed_split_ends_a_window_of_fills_with_none_appealing_alone` and `an_appeal_that_was_paused_goes_on_if_the_partner_is_lost_again` in `crates/commit/tests/engine/backlogs.rs`, and those in `outbox.rs`.

## In format 5

With [marks](../300-appeals-by-marks.md), a Ready group's first step binds it to nothing, and any quorum shows it the other side's abort. All of that is bundled, so the pause is gone.
`fills_do_not_each_appeal_alone_after_an_even_split_has_healed` passes. It counts messages. The time on a starved core was not measured again.

No rule can bound a lock in true time on a host that is slow enough, since ending it takes commits. `sim` `known_issue_starved_hosts_hold_locks_for_too_long` shows that for ordinary locks, and is expected to fail.

[Cutting the repeats of messages](../860-fewer-repeats-on-starved-hosts.md) was tried, and did not mend it.

## In format 8

[New takers are refused while a partner is behind](../1530-slow-is-not-out-of-reach.md), so fewer fills pile up. The expected failure still fails: its fills are open before the processors slow.

A book no longer stays crossed while round trips take over 2 s, since any answer brings it up and its fill gets 3.5 s. `market` `lateness::a_crossed_book_clears_though_round_trips_take_over_two_seconds` shows that up to 2.6 s. Past 3.5 s no fill can settle.
