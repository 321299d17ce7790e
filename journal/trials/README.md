# Trials

[format-4/](format-4/README.md) has later trials.

Throwaway code from before version 2, and what it measured. Each patch applies to `bc3b83e` by itself, and its switches are off
by default. They leave out failure paths, limits and tests, and the first three share the ring's code. Learn from them, and
build the winners properly. Time only full release builds: without whole-program optimisation a peer needs a quarter more CPU.

| Patch | Trial | Switches, after `--tuning` unless in capitals |
|---|---|---|
| `speed` | Ring | `tempo.ring=1` |
| | Cheap commits | `tempo.fan=1`, `sign_early=true`, `check_for_wave=true`, `hub_signs_at_once=true` |
| | More waves | `tempo.quiet_credit=4`, `quiet_wave_percent=50`, `lazy_input_percent=120`, `fill_wait_percent=45` |
| | Links | `links.delay_acks=true`, `held_reads=3`, `hurry_by_price=true`, `slow_by_price=true`, `press_takers=true`; `tempo.pressing_gap_percent=0`, `hub_check_percent=0` |
| | Countersigning | `fills.countersign=true`, `sync=true` |
| | Notices | Those, and `fills.notice=true`, `lazy=true` |
| | Three sites on one machine | `HL_SITE_DELAY_US=40000` |
| `syncs` | One sync for each commit. **Unsafe after a power cut.** | `ordering.sync_before="vote"` or `"signature"` |
| `sweeps` | Sweeps as a star, and their load | `HARBOURLINE_SWEEPS=all`; `gen:...,sweep-rate=500` |
| `fair` | Sealed orders, and liars that jump, stall and veto | The ignored test `fairness_table` in `sim`; the `review_` tests in `sim`, `replica` and `market`. They print figures, and assert nothing. |

"Small machines" are 16 hosts on one large machine, each pinned to two cores of its own. `DEAR_US` is processor time added to each send.

## The wait in one room

Measured at `bc3b83e`, at peak, on 40 two-core machines:

| What | Figure |
|---|---|
| Frames between peers | 2.8 for each action; 41% of that number are ordering messages |
| A machine | Sends about 2,600 packets a second, bare acknowledgements included. It is about 60% busy, and only half of that is in peers and clients. |
| The 50 quiet groups | Order 20% of the inputs with 66% of the peers' CPU: 17.5 messages for a commit of 3.6 inputs |
| A pass through a quiet group, p50 | 20 ms in the queue, 5 to commit, 1 to certify |
| A pass through the hottest, p50 | 12 in the queue, 11 to commit, 4 to execute, 3 to certify |
| Taker p99 with the beat adaptive, at most 10 ms, and at most 4 ms | 194, 377 and 563 ms; one run each, the last two with `--batch-ms 1` |
| The same 240 peers at a twentieth of the load | 38 / 58 ms, and 11 frames for each action |

So half of the wait is queueing for a batch. The guess was that batches are long because packets are dear. The trials
could not run on those machines. On small machines with `DEAR_US=0`, which is 96 peers at 30% of the peak, they did not bear it out:

| Trial | Taker's p50 / p99, in three alternating runs | Frames for each action |
|---|---|---|
| Released | 35 / 74, 34 / 60, 36 / 58 | 4.1 |
| Links | 35 / 73, 33 / 61, 31 / 52 | 4.2 |
| Links, cheap commits and more waves | 32 / 81, 30 / 68, 30 / 61 | 3.5 |
| Those, with countersigning and notices | 37 / 89, 29 / 70, 28 / 60; cancels 1.7 times as slow | 3.6 |
| One sync for each commit | 29 / 60, 28 / 51, 27 / 48 | 4.4 |
| Released, with its data in memory: a bound, not a design | 25 / 54, 26 / 46, 24 / 45 | 4.7 |

- No one thing sets the p99. Hosts are 42% busy, and letting them share all cores changes nothing. In a burst every
  stage stretches about 1.7 times. The three commits with their queues are four fifths of the wait.
- The profile is flat: the kernel 37% (sending 12, syncs 9), signatures 22%, allocating and copying 10%, the ledger 4%.
- With `DEAR_US=150` a shorter beat loses, as on the 40 machines, and the ring alone gains nothing.
- In quiet groups, fills' steps cause 46% of commits, takers' orders 18%, quotes and cancels 32%. Housekeeping already rides along.

What each trial taught:

- **Syncs.** A lone input waits for three in series: the opener's block, the others' blocks, and the votes. Syncing only the
  votes let an honest member sign a round twice in 26 of 100 power cuts of a whole group. To be safe it needs a lease of rounds, and a
  view change when two members lose theirs. Untried and simpler: sync the others' empty blocks ahead, while idle.
- **Cheap commits.** If whoever opens a wave gathers it, and the others sign the header with their votes, a commit takes
  9 messages and not 17.5. That is safe by G2, since three signatures hold two honest votes. It needs a second copy of the ledger or an undo, and two
  signatures at one height stop being evidence. With spare cores and a fixed beat it took a quarter off the p99.
- **Links.** Linux acknowledges every second small read that empties a socket. Peeking, and draining after the next write, took bare
  acknowledgements from 0.55 to 0.07 for each action; at an MTU of 1,500 only from 0.93 to 0.66. Shorter rests alone lose.
- Lost: a lane for fills' steps, opening a wave early for a burst, skipping the gateway, dropping pings, and a lower threshold for hubs.

Do not give a quiet group's commits one fixed author. That is a leader, with jumping built in.

## Fewer commits on a fill's path

Measured with `speed.patch`, in quick builds. Taker's p99 in ms, three alternating runs, 96 peers on small machines:

| | Switched off | Countersigning | With notices too |
|---|---|---|---|
| Three sites 80 ms apart | 567, 582, 586 | 446, 447, 444 | 296, 287, 290 |
| One room | 185, 84, 92 | 174, 90, 102 | 140, 127, 114 |
| CPU between sites | 1 | 1.14 | 1.26 |

So both are for groups that are spread. Neither is model-checked yet.

**Countersigning.** The maker's Granted reaches three members of the home. Each checks it against its ledger, syncs it,
and signs what the third commit is bound to give. That answers the taker, and the commit follows.

- A group may give up only after three members' ordered renunciations. One that has signed never renounces, and shows the
  steps instead. Without this rule the simulator undid certified fills in 5 of 750 seeds.
- A restarted member must read back what it signed, and wait for its own ordered mark. The trial does not read it back.
- Shown steps must pass holes in a stream, but a late Refused must not.
- The answer now comes before the home has settled, so a wait for one's own fills must cover the home's balance too.

**Notices.** The home's member that receives an order tells the maker's group at once, so both legs lock together. Each
group then countersigns the other's pledge. Two records alone are not enough: a partner that is cut off would freeze funds.

- A lying member can reserve offers for nothing, which the trial does not limit. Ids from a seat's own range break the
  single high-water mark, and a restored seat reuses them.
- A notice passes the home's stream, so, by argument, a liar who has opened a sealed order can get ahead of it. Safety from
  jumping comes first. Notices ship only in a form that keeps the table below, such as one sealed to both groups, which is untried.

## No jumping

Measured with `fair.patch`. The victim's fills of 200, in the simulator, on one seed; each column adds to the last:

| The liar | Released | Rules 1 and 2 | Rule 3, and orders on two routes | Sealed, one route |
|---|---|---|---|---|
| Buys first, off the victim's route | 0 | 89 to 101 | 87 to 131 | 200 |
| The same, on the route | 0 | 0 | 84 | 200 |
| Cancels in the maker's group | 0 | 200 | 200 | 200 |
| Also holds the claim for 8 ms | 0 | 0 | 200 | 200 with rule 3 and the delay |
| Sends a cancel ahead from the paying group | 0 | 0 | 0 | 12; 200 with rule 3 and a 20 ms delay of cancels |

1. A commit applies other groups' streams before requests.
2. A round's blocks are ordered by a hash of the round and the keys that it opens. A hash of the blocks can be ground.
3. A claim travels by two routes. On 24 real peers that cost 2% of the median wait and 20% more bytes.
4. An ioc, fok, take or sweep is sealed until its place is fixed. That cost 3% more frames, and no wait that could be
   measured. By extrapolation it is 6% of a core at 4,000 a second. Sealing gtc orders too cost 21 to 25% of the wait, so offer that as a choice.

The seal deals no shares, since a bad dealer and one silent member could stall a group, and checking costs 117 µs an order.

- A group has four X25519 keys in an epoch, and every member but j holds key j. A sealer agrees a secret with each, once.
  The trial's keys are public stand-ins.
- Part j is a PRF of secret j and a nonce. The hash of all four encrypts the padded, signed request. The sealer signs the
  envelope, or a spoilt copy would get the real one opened.
- A member takes its missing part when two others send the same, and logs it for replay. Garbage is dropped alike everywhere.
- Parts go with a vote only if it links every slot holder's block and the sender holds no evidence of lying. Otherwise they
  go at the commit. With parts on every vote, a late signer won half of the races.
- Still open: buying blind on one's own route; one jump by signing twice, which leaves proof; a cancel after stalling a
  commit; and a broker's sight of what it seals. One seed of 1,500 stalled for 261 ms, and was not traced.

## Sweeps and races

The collapse is traced. Every participant talks to every other on silent links, so nothing batches: extracts rise
eightfold, and signature checks threefold. Quiet groups then pass the threshold for a hub, and double their commits. Stand-ins
and appeals feed the overload. The abort budget charges a second for each lost race.

`sweeps.patch` cures it at this scale: 96 peers on small machines, 30% of the peak and of its sweeps, three alternating runs.

| | Released | Trial |
|---|---|---|
| Taker's p99 with no sweeps | 104, 92, 106 | 96, 93, 96 |
| With sweeps | 303, 179, 168 | 252, 111, 106 |
| Lone sweeps refused | 5 to 8% | None |
| A lone sweep's p99 | 609, 301, 267 | 443, 196, 174 |

The first run of each was on a starved machine. On six saturated cores the trial still doubled the takers' p99.

- The home gathers the pledges, and may refuse alone until it has them. Only partners in a leg exchange signed pledges, and F7 stays.
  The model checks pass with this. It takes a lone sweep from 179 stream messages to 66.
- Rivals wait at the home, and losers are refused there, with no stream message. Bound that line, and let nobody starve in it.
- The best-connected payer is the home. Make that a signed field: the trial changes action ids, and two simulator seeds failed.
- A failed sweep pays only for the time that it kept another claim waiting. Honest sweeps at the top of a book may still trip that.
- Next: define a hub by its fills, and record one Open for all recipients. Racers' claims, and their refusals, can travel as one.

`pacing.patch` applies to `b95d4dd`. It holds the ideas for pacing that lost ([112](../112-pacing-is-a-flat-trade.md)), behind the
environment variables `CREDIT`, `ORDLAZY`, `REST`, `PRED` and `DEFER`.

`check-after-proposing.patch` applies to `bcfdb69`. It lost ([193](../193-small-gains-each-by-itself.md)).

`line-experiments.patch` applies to `c8de5a9b`. It holds the variants of a market's line that [242](../242-limits-of-priority.md) compares, behind the numbers in the environment variable `K`.

`reuse-blocks.patch` and `signature-tables.patch` each apply to `3d99cdb6`. Each gained 3%, and was left out ([331](../331-our-own-arithmetic-and-allocator.md)).

`carried-requests.patch` applies to `af788a7e`. It has the timing of [carried requests](../273-carried-requests.md) and not their safety, behind the environment variable `HL_TRIAL`.

`marks-by-parity.patch` turns marks back into their first form, in which rivals leapfrog ([300](../300-appeals-by-marks.md)).

`setting-aside.patch`, `setting-aside-by-age.patch` and `divide.patch` let fewer claims wait. [291](../291-setting-aside.md) has their state, and the wrong answers that kept the first two out.

`window-by-demand.patch` applies to `d8d9d922`. It has the windows that [372](../372-a-window-that-answers-earn.md) left out, behind environment variables. `overload-in-the-simulator.patch` plays a trace's numbers on slow simulated processors.

`checks-for-every-core.patch` applies to `0c9b6269`. It gathers a larger batch of checks where there are spare cores ([366](../366-one-batch-of-checks-for-a-wave.md)).

`border-variants.patch` applies to `d8d9d922`. It holds the variants that [345](../345-the-border.md) rejects, behind the numbers in the environment variable `K`.

`shorter-beat.patch` applies to `438bc733`. Quiet groups begin their rounds sooner ([355](../355-a-shorter-beat.md)).

`far-tcp/` puts a round trip of 80 ms under real TCP ([354](../354-tcp-between-sites.md)). Start `wire.py` in a network namespace of its own. Beside it run `rounds.py LABEL MB_A_SECOND`, or a replay with `far.c` preloaded.

`transfer-ids-by-account.patch` applies to `1d5decea`. It gives a transfer's client id to the paying account ([the bug](../bugs/transfer-id-ends-with-its-key.md)).

`heeding-claims.patch` applies to `85f8891e`. Its test `zz_stalls` gives the table in [415](../415-how-long-a-match-heeds-a-claim.md), with `MODE` set to `old`, `never` or `new`.

`first-seconds-of-a-lie.patch` applies to `c30873e5`. Its test `tmp_lies` gives the tables in [422](../422-the-first-seconds-of-a-lie.md), with a variant's letters in `X`.

`scheduling/` changes how peers are scheduled every 3 s of one replay, and compares the arms ([427](../427-what-a-hubs-host-waits-for.md)).

`intents.patch` applies to `8d01aaad`. Two members note each vote before it is sent ([747](../747-announcing-each-vote.md)).

`upgrade-from-the-old-path.patch` applies to `d180e8a7`. The ledger's tests then upgrade from two half books to one ([957](../957-no-book-outlives-an-upgrade.md)).

`sparing-a-barred-try` is a failed fix from format 6. The entry that links it has its results.

`old-payers.patch` applies to `05e49989`. It names the payers of withdrawals that format 4 pooled, and is untried ([the bug](../bugs/old-history-keeps-its-faults.md)).

`edits-skip-the-fence.patch` lets a keeper's edit that takes run with no fence. It gains nothing at the p99, and any maker can use it to cancel first ([950](../950-edits-that-skip-the-fence.md)).

`cancel-newest.patch` applies to `e94bc924`. On the one book, an order that meets its owner's offer then ends itself, and never that offer. It breaks O6. Only the book's tests were run, and one of the ledger's lacks an import ([976](../976-a-bid-that-meets-its-own-ask.md)).

`lossy-links/` compares transports under packet loss ([1080](../1080-links-that-lose-packets.md)). Build `wire.c` and `shim.c` (`-shared -fPIC -o shim.so`) there. `rig` and `ladder` run real peers over that wire, and `held.py` shows what TCP held back. `rounds/` is a model with each transport that lost, QUIC among them; `matrix` and `fair` run it.

`hub-account.patch` has peer 1 count its records, inputs and frames by kind, into the folder that `PROBE` names ([1110](../1110-what-the-hub-pays-for.md)).

`second-copy-waits.patch` applies to `454516c8`. A stream's second copy is then ordered only if its first fails ([1112](../1112-the-second-copy-waits.md)).

`previews-and-slow-member.patch` applies to `e5c4f5c6`. It sends a block's inputs ahead of it ([1063](../1063-previews.md)), and goes round a slow member ([1064](../1064-a-slow-member.md)). Two tests fail with it.

`veils/` has two patches that apply in turn to `c2c0500c`. Between sites, members then sign with their votes ([1311](../1311-guesses-on-a-copy.md)). They compile there, and were tested on earlier commits. One test fails with the second.

The valve ([1251](../1251-a-valve.md)) is now in the program, so `valve.patch` is gone. `valve-that-hands-back.patch` has the brokers' half of a design that lost to it, to read only.

`valve-by-load.patch` applies to `755f940d`. It has a valve that goes by a member's own work, with its tests and its pages of the manual. Eight tests failed with it on a later commit ([1780](../1780-a-valve-driven-by-load.md)).

`hub-in-the-simulator.patch` applies to `674f6716`. Its ignored test `lab_hub` prints what becomes of a hub's orders in a surge (`SCENE=1`), a cut (`3`) or at half its speed (`5`). `V=1` shows each second ([1250](../1250-room-for-streams.md)).

[keys/](keys/README.md) lets a key be renounced, changed and recovered.

`previews.patch` is the first half of `previews-and-slow-member.patch`, on top of [the spare that stands in](../1270-the-spare-stands-in.md). `ordering.previews = false` turns it off. The replica's tests pass with it. It has had no pair of runs on like hosts since [1063](../1063-previews.md).

`no-claim-past-an-own-ask.patch` has a bid that passes its owner's ask do without its claim ([the bug](../bugs/own-offer-stays-in-a-cut.md)).

`fan-in.patch` counts a hub's links, frames and bytes among 240 simulated peers, with and without gateways ([1590](../1590-past-the-gateway.md)).

`tags-for-owners.patch` gives a book a tag in place of each owner, in two forms that both fail ([1592](../1592-tags-for-owners.md)).

`patient-sweeps.patch` applies to `49a3ffb1`. A sweep waits for an older offer at its price, for its time over `PART`. With `SWEEPS_EVERY=6`, the example `load` makes every sixth ioc of one market a sweep ([the bug](../bugs/sweep-passes-an-older-offer-at-its-price.md)).

`younger-sweeps-wait.patch` has a sweep wait for an older one before it dies, for its time over `PART` ([1900](../1900-no-sweep-passes.md)). `own-fills-for-claims.patch` has a keeper open its own fill for a claim that passes one, with `OWN_FILL=1` ([1902](../1902-claims-follow-the-keepers-fills.md)). It applies to the commit before claims followed. Both were measured with the changes to `market` in `patient-sweeps.patch`.

`edits-make-way.patch` lets the orders for an edit's old offer go ahead of it, with `MAKE_WAY=1` ([the bug](../bugs/edit-is-kept-from-taking.md)).

`empty-orders-follow.patch` has an order that finds nothing wait for its market's open fills, and holds the judge of races to that ([the bug](../bugs/order-passes-size-that-comes-back.md)).

`edit-says-contended.patch` changes the reason of an edit whose funds came too late for its book ([the bug](../bugs/edit-lacks-funds-that-have-come.md)).

`least-age.patch` gives a retention a least age, and refuses the heaviest keys when young history crowds it. `finds/funded-flood` measures it ([1620](../1620-a-least-age-for-history.md)).

`appeals-by-group-time.patch` counts the latest time of an appeal in group time, and brings it forward. One run showed no gain ([the bug](../bugs/slow-sweeps-appeal-and-collapse.md)).

[finds/](finds/README.md) has the scripts with which testers showed bugs of format 8 and of release 0.7.0.

`certificates-on-demand.patch` applies to `576ca60c`. It sends a certificate only when words have failed, and gives a busy group's spare and slow member less to do ([1641](../1641-certificates-on-demand.md)). `soft-demotion.patch` and `bytes-by-kind.patch` were made on earlier forms of it: one lets a slow member keep its route, and the other counts a member's bytes. `surge-trials.patch` goes on top of it and `valve-by-load.patch`, and has the switches of [1640](../1640-format-8-on-forty-machines.md#three-times-the-load).

`bytes-after-a-stall.patch` counts what a group orders and sends by kind, and how much of that is copies ([1870](../1870-after-a-stall-of-the-hub.md)).

These apply to `7f91e5e9` ([1981](../1981-the-tests-of-overload-on-many-seeds.md)). `trace-a-member.patch` prints what one simulated member spends its time on, with `XT` as its number plus one. `shared-window.patch` has a hub's partners' orders share its window. `no-copies-in-an-overload.patch` sends nothing again when a route to an overloaded group closes.
