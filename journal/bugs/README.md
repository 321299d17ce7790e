# Bugs

Each bug that was found in format 3 or since has a file here: how it showed, its cause, the fixes that were tried, and its test. [Known issues](../../docs/known-issues.md) describes the unfixed ones for users.

`scripts/check-docs --write` generates this page. A bug's status is the bold words that begin its file's first paragraph. A file without them counts as fixed if it has a part called "Fix".

## Open

Nothing that matters has been fixed.

- [Asking by client id refuses another program's order](asking-by-name-refuses-anothers-order.md)
- [The audit fails some honest histories of format 7](audit-fails-format-7-at-its-limits.md)
- [A settled fill's certificate cannot be fetched while its other group is away](certificate-waits-for-its-other-group.md)
- [A crowded group forgets what its client ids did](crowded-group-forgets-client-ids.md)
- [A courier has a full line drop more than it used to](datagrams-overfill-a-line.md)
- [A member on a damaged disk signs nothing while another is gone](doubt-beside-a-gone-member-stops-the-group.md)
- [A dropped greeting costs a client 8 s](dropped-greeting-costs-eight-seconds.md)
- [An order for an edit's old offer keeps that edit from taking](edit-is-kept-from-taking.md)
- [An edit is told that it lacks funds which have come](edit-lacks-funds-that-have-come.md)
- [An edited bid ranks by its receipt after an upgrade](edit-ranks-by-its-receipt-after-an-upgrade.md)
- [A CCXT edit that another machine repeats runs again](edit-repeated-elsewhere-runs-again.md)
- [A failing sweep of a third home costs a seller its trade](failing-sweep-costs-a-seller-its-trade.md)
- [Close to capacity, a small fault has orders refused for as long as the load lasts](fault-near-capacity-has-orders-refused.md)
- [Between sites a fill takes ten hops, where format 5 took eight](fill-takes-ten-hops.md)
- [A granted key can buy an asset that it cannot read](granted-key-buys-what-it-cannot-read.md)
- [A member that begins to hide its blocks stalls a spread group once](hidden-blocks-stall-a-spread-group.md)
- [At the peak, a hub refused takers while a member came back](hub-refuses-while-a-member-returns.md)
- [A restored snapshot can sign a round twice](kb6-snapshot-signs-twice.md)
- [A market's keeper sees who owns each bid](keeper-sees-who-owns-each-bid.md)
- [After one handover, each old header needs a voucher](lease-old-history-needs-a-voucher-each.md)
- [Two liars pass a maker's share off as the taker's fill](liars-pass-a-share-off-as-the-fill.md)
- [The busiest group's members stopped early under load](members-stopped-early-under-load.md)
- [A new client waits for groups that its action does not need](new-client-waits-for-half-of-the-groups.md)
- [A group can change its members only 256 times](no-handover-after-the-256th.md)
- [History from before format 5 keeps its faults](old-history-keeps-its-faults.md)
- [The one book writes more, and so carries less where bytes are the limit](one-book-writes-more.md)
- [One handover stops a stranger's offline check](one-handover-stops-an-offline-check.md)
- [ops-upgraded-audit-refuses-named-auditor: an older network's opening balances come only whole (no fix)](ops-upgraded-audit-refuses-named-auditor.md)
- [An order expires while it waits in the line](order-expires-in-the-line.md)
- [An over-faulted group can make a sweep's sound legs end differently](over-faulted-group-splits-a-sweep.md)
- [An over-faulted partner that feigns slowness, and then outbids, holds a lock past 10 s](partner-that-feigns-slowness-and-outbids.md)
- [Piles of sweeps make too large a checkpoint](piles-of-sweeps-make-a-large-checkpoint.md)
- [A file whose commit was pruned before format 5 stops verifying after one handover](pruned-before-format-5-stops-verifying.md)
- [A group that is cut off keeps its locks (KB16)](record-kb16-cut-off-keeps-locks.md)
- [Retired keys of two groups deceive a new client in a partition](retired-keys-deceive-a-new-client.md)
- [Sealed work is cheap to cause](sealed-work-is-cheap-to-cause.md)
- [A broker with no seat does not serve the opening balances](seatless-broker-has-no-opening.md)
- [A short cut has takers refused](short-cut-has-a-line-refused.md)
- [A short switch ends its offers as late as a cancel would](short-switch-waits-as-a-cancel.md)
- [Three simulator seeds break a limit of time](sim-seeds-that-wait-too-long.md)
- [The small side of a long partition stops trading](small-side-stops-trading.md)
- [A step in a group's own latency is taken for load](step-in-latency-is-taken-for-load.md)
- [Two seconds after a surge, an order can still wait for a narrow window](surge-leaves-windows-narrow.md)
- [Takers are refused for a moment after a partition has healed](takers-are-refused-after-a-healing.md)
- [Takers are refused as a load begins, and for 5 s after a surge](takers-are-refused-around-a-surge.md)
- [On slow processors, a surge can fill half of what the best rate does](too-few-takers-fill-in-a-surge.md)
- [An order that waits with no place can be passed](waiting-order-has-no-place.md)

## Partly fixed

The file says which case is left.

- [A replacement that spanned the upgrade from format 1 failed the audit for good](audit-fails-replacement-across-upgrade.md)
- [A bid that was on its way in a cut pays its own limit](bid-on-its-way-pays-its-limit.md)
- [A cancel by client id was withheld if its market's other group was silent](cancel-is-withheld-for-a-silent-group.md)
- [A cancel of a retry's id left the order open](cancel-of-a-retrys-id.md)
- [A liar's cancel passes a sweep that a third group opens](cancel-passes-a-third-homes-sweep.md)
- [Pages of candles lost trades](candle-pages-lose-trades.md)
- [A client id with its file's line ending paid again](client-id-with-line-ending-pays-again.md)
- [The command line took an order with another lifetime for a repeat](command-takes-another-lifetime-for-a-repeat.md)
- [On a starved core, escrow outlasts a healed split by over 10 s](core-healed-split-holds-escrow-on-few-cores.md)
- [Between distant sites, a sweep's groups outbid each other past 10 s](core-sweep-appeals-duel-between-sites.md)
- [A cut, soon after another member's restart, stopped the busiest group](cut-after-a-restart-stops-the-hub.md)
- [A group that starts cut off after ten minutes takes no cancels](cut-off-restart-takes-no-cancels.md)
- [A debtor was refused an offer that sweeps fought over long ago](debtor-is-refused-an-old-contest.md)
- [A basket of FIX market orders was rejected between sites](fix-basket-of-market-orders-is-rejected.md)
- [Failures on a busy machine](four-sightings-on-a-busy-machine.md)
- [An overload held locks past 10 s, and outlasted its cause](kb13-overload.md)
- [A group that was cut off could not replace even a known liar (KB26)](kb26-cut-off-group-cannot-replace.md)
- [Fees added accounts with no bond](kb28-accounts-made-by-fees.md)
- [Three floods are not found](kb30-floods-that-are-not-found.md)
- [Sealed claims on an offer that was gone cost commits without end](kb31-sealed-stale-claims.md)
- [KB43: one block's word raised a group's rules](kb43-one-block-raises-the-rules.md)
- [Retired keys could forge a sound group's part in an appeal (KB5)](kb5-retired-keys-forge-an-appeal.md)
- [A very large commit was never served](large-commit-is-never-served.md)
- [An appeal that waits for a slow partner comes too late](late-appeal-holds-a-lock-past-10-s.md)
- [After the guide's steps for a leaked reserve key, withdrawals counted as dust](moved-reserve-makes-withdrawals-dust.md)
- [A new group with right clocks took the time of one group whose clocks are behind](new-group-takes-one-groups-time.md)
- [New keys with no funds flush a retention](new-keys-flush-a-retention.md)
- [A read of an old order outlasted its timeout](old-order-outlasts-its-timeout.md)
- [ops-absent-archive-skips-trades: an honest member denied history that it could not read](ops-absent-archive-skips-trades.md)
- [Members signed other commits at heights of their own history](ops-copy-back-signs-used-heights.md)
- [An order passes size whose fill then aborts](order-passes-size-that-comes-back.md)
- [In an overload most orders were refused as `group_unreachable`](overload-is-called-unreachable.md)
- [Wrong clocks at a start threw a group's time ahead](panel-kb18-group-time-thrown-ahead.md)
- [A flood that history drops anyway pushes out what it should keep](passing-requests-flush-a-retention.md)
- [A replacement that never trades can hold up later takers](place-holds-up-takers-at-no-cost.md)
- [A sale that meets a stalled group's lapsed bid comes out short](sale-meets-a-stalled-groups-bid.md)
- [A bid that had been answered as saved closed as contended](saved-bid-is-closed-as-contended.md)
- [Brokers never left a member that dropped only seals](seal-dropper-is-never-left.md)
- [Self-trades upset the upgrade from format 7](self-trades-upset-the-upgrade-from-7.md)
- [A sweep's last attempt leaves no time for an appeal](sim-forging-group-delays-a-sweep.md)
- [A cancel by a shared client id changed one of two orders, if a look-up was slow](slow-look-up-takes-back-one-of-two-orders.md)
- [Slow sweeps appealed to the panel, and that collapsed the network](slow-sweeps-appeal-and-collapse.md)
- [A sound order is refused as `superseded` just after another program's refusal](sound-order-superseded-after-refusal.md)
- [Millions of offers that expired together aborted takers](stress-kb21-mass-expiry.md)
- [An upgrade stops a large book for long, and its command can fail as it succeeds](upgrade-is-slow-and-its-command-fails.md)
- [A fill that crossed an upgrade kept its locks until its partner had upgraded](upgrade-keeps-locks-until-the-partner-follows.md)
- [Groups that had upgraded served no client until over half had](upgrade-waits-for-half-of-the-groups.md)
- [Another program's switch misses an asset that has joined since](watchdogs-switch-misses-joined-asset.md)

## No bug

It was reported, and breaks no promise.

- [`status` exits 0 while no member of a group is ready (not a fault)](lead-status-passes-with-nobody-ready.md)
- [A viewer of two makers in one fill gets one share at a time](lead-viewer-of-two-makers-gets-one-share.md)
- [Limits of proofs, keys and privacy that break no promise](limits-that-break-no-promise.md)
- [A cancel by client id bars a try in another market](named-cancel-bars-another-markets-try.md)
- [Two doubts about transfers from older releases](old-transfer-ids-that-are-no-bug.md)
- [Five passes that were argued to break no promise](passes-that-break-no-promise.md)
- [A sale that finds some lots may pass a saved bid](sale-may-pass-a-saved-bid.md)
- [Settlement asserts on terms from another group: no input found](settlement-of-hostile-terms.md)
- [An order that is cancelled while it waits for room is reported as overload](sim-cancelled-order-counts-as-overload.md)
- [A slow denial, and fees for a closed reserve](two-leads-that-are-no-bugs.md)

## Obsolete

It needs a program that can no longer take part.

- [A latecomer that had staged a later time stays behind](latecomer-with-a-later-time-stays-behind.md)
- [A member that staged another time stays behind](member-with-another-time-stays-behind.md)
- [One request of format 7 kept every older broker from serving its account](new-request-blinds-old-brokers.md)
- [A broker of release 0.6.0 called a true answer a conflict](old-broker-calls-a-traded-edit-forged.md)
- [Format 3's FIX gateway goes silent at its first share](shares-old-fix-gateway-goes-silent.md)

## Fixed

A file may still note a small limit of its fix.

- [Alerts and errors blame the wrong group, or none](alert-blames-a-sound-group.md)
- [In a crowded group another action took an order's client id](another-action-takes-an-orders-id.md)
- [Another order's fill in doubt barred a read of an order's trades](another-orders-doubt-bars-an-orders-trades.md)
- [An order's answer left out its early reduction](answer-rests-what-was-reduced.md)
- [An answered fence was taken for a delay](answered-fence-taken-for-a-delay.md)
- [One odd client id made every statement fail to verify](api-client-id-spoils-statement.md)
- [A group that was down used up other assets' turns at history](api-dead-group-blocks-history.md)
- [Trades, statements, pages and snapshots hid a fill that was in doubt](api-history-hides-fill-in-doubt.md)
- [A maker sees the other makers of its fill](api-maker-sees-other-makers.md)
- [One lying member made kept history look pruned](api-one-liar-hides-trades.md)
- [A different action under a used client id got the first one's answer](api-other-action-gets-first-answer.md)
- [`/v1/prepare` stamped all its callers as one program](api-prepare-shares-one-session.md)
- [`prove --claimant` aborted on a mistyped id](api-prove-panics-on-unknown-group.md)
- [A public proof with a claimant named accounts](api-public-proof-names-accounts.md)
- [A repeated command was called a different action, or told that its offer was gone](api-repeat-called-different-action.md)
- [In Rust, a cancel-all ended its own program's next quote](api-rust-cancel-all-ends-next-quote.md)
- [A transfer paid and then aborted when its log was full](api-transfer-aborts-on-full-log.md)
- [api-unconfirmed-broker-calls-groups-unreachable: a broker with no lease said that every group was out of reach](api-unconfirmed-broker-calls-groups-unreachable.md)
- [Two appeals could overtake each other for over 10 s](appeals-that-overtake-each-other.md)
- [A seat's old and new keys shared one part of the archive](archive-shared-by-a-seats-keys.md)
- [An arming, or an order after an outage, cited nothing](arming-cites-nothing.md)
- [An arming in a batch stayed refused after another program's setting](arming-in-a-batch-is-superseded.md)
- [An arming succeeded though it was already spent](arming-succeeds-already-spent.md)
- [`Zürich-A0` and `Zürich-AO` were one id](ascii-characters-of-two-ids-are-confused.md)
- [An ask's trade could be dated after its expiry](ask-trades-after-its-expiry.md)
- [Asking again gave another call's outcome](asking-again-gives-anothers-outcome.md)
- [A new asset runs on a file that nobody approved](asset-runs-on-an-unapproved-file.md)
- [The audit passed a message that changed when it was resent](audit-accepts-a-changed-resend.md)
- [The audit calls a group's history lost when it was given no folder for it](audit-calls-an-absent-folder-lost.md)
- [The audit let any long commit pass over some offers](audit-excuses-offers-in-long-commits.md)
- [The audit failed a sound keeper whose grant did not fit the claim](audit-fails-a-claim-that-takes-no-grant.md)
- [The audit accused an honest network that had been killed](audit-fails-a-killed-network.md)
- [The audit failed an edit with the latest expiry that there is](audit-fails-an-edit-that-never-expires.md)
- [The audit failed a sender that had given up an edit](audit-fails-an-edit-that-was-given-up.md)
- [The audit fails a few honest runs of the one book](audit-fails-honest-books.md)
- [A key's cancel just before its grant failed the audit for good](audit-fails-on-early-cancel.md)
- [The audit called an honest broker a forger when an asset joined](audit-fails-while-an-asset-joins.md)
- [The audit could accuse a crowded group of reusing a client id](audit-misses-a-crowded-group.md)
- [The audit fails a sound history when a fence lapses behind a Displace](audit-misses-a-displace-that-waits.md)
- [The audit failed a history with two cancel-alls around a pick](audit-misses-a-stop-in-a-cut.md)
- [The audit passed histories in which an order was jumped](audit-passes-a-jumped-claim.md)
- [The audit did not check which trades a stop's end lists](audit-skips-a-stops-trades.md)
- [The audit did not check the signature of a request that was admitted in part](audit-skips-partly-admitted-signatures.md)
- [The audit believed in an asset that only retired keys had admitted](audit-takes-an-asset-from-retired-keys.md)
- [An auditor whose pass names an account is taken for a stranger](auditors-pass-for-one-account-is-refused.md)
- [A backup that is linked back into its old directories was not doubted](backup-linked-into-the-old-directories.md)
- [A mistyped order id exited with 1, and not 2](bad-order-id-exits-as-a-failure.md)
- [A proof took a bar for a cancel, and accused an honest group](bar-is-taken-for-a-cancel.md)
- [A bare acknowledgement had one route](bare-acknowledgement-has-one-route.md)
- [In a batch, a cancel by a retry's id left the order open](batch-cancel-of-a-retry-leaves-the-order.md)
- [A batch's order ran before its earlier cancel](batch-loses-its-order.md)
- [Sweeps that lost a contest were charged for harm that they never did](beaten-sweeps-are-charged.md)
- [A bid that was cancelled in a short cut stayed in its book](bid-cancelled-alone-waits-again.md)
- [A bid that its switch overtook hid later asks](bid-that-its-switch-overtakes-hides-asks.md)
- [A bid traded after its own group had listed it as expired](bid-trades-after-its-group-lists-it-as-expired.md)
- [Bids use up the reserve of a group that is short of space](bids-eat-a-short-keepers-reserve.md)
- [A day's books hold half of a trade](books-hold-half-a-trade.md)
- [The example bot passed its position limit](bot-passes-its-max-position.md)
- [One honest broker was not enough](brokers-are-counted-four-ways.md)
- [The built-in liar's orders were all refused](built-in-liar-gave-no-mark.md)
- [24,576 edits that take stopped a market for 27 to 58 s](burst-of-edits-stalls-a-market.md)
- [A call that had to wait changed places with a stop](calls-change-places-with-stops.md)
- [Five calls of release 0.6.0's Python client raised, with no upgrade step](calls-of-release-0-6-break.md)
- [Cancel-alls for another market stalled a group](cancel-alls-amid-iocs-stall-their-group.md)
- [A cancel by client id reached assets outside its market](cancel-by-client-id-reaches-other-assets.md)
- [A cancel by client id misses the order behind a refused edit](cancel-misses-the-order-behind-a-refused-edit.md)
- [A cancel by the id of a refused edit's retry left the old offer](cancel-of-a-refused-edits-retry-leaves-the-offer.md)
- [A cancel of a refused order's id ended another order](cancel-of-a-refused-id-ends-another-order.md)
- [A cancel of a retry hid what had filled](cancel-of-a-retry-hides-what-filled.md)
- [A cancel of two ended orders said that it took back both](cancel-of-ended-orders-says-it-took-back-two.md)
- [A cancel passed a claim that was slower than the market's delay](cancel-passes-a-slow-claim.md)
- [A read of the time that failed kept cancels from being sent](cancel-waits-for-the-time.md)
- [A cancelled edit still traded after a short pause](cancelled-edit-trades-after-a-short-pause.md)
- [An edit trades a second after it was cancelled](cancelled-edit-trades-later.md)
- [Cancels searched all of their owner's waiting actions](cancels-search-all-waiting-actions.md)
- [A fok that is open at the upgrade from format 6 completed with nothing](carried-fok-completes-with-nothing.md)
- [The example CCXT bot stopped in an outage, and at a pruned fee](ccxt-bot-stops-on-outage-or-pruned-fee.md)
- [CCXT's cancel of an unanswered edit hides what filled](ccxt-cancel-by-name-hides-what-filled.md)
- [Beside `watch_orders`, a cancel gave no symbol or sizes](ccxt-cancel-loses-sizes-beside-a-watch.md)
- [One bad id in CCXT's `cancel_orders` left every other order open](ccxt-cancel-orders-one-bad-id-cancels-none.md)
- [CCXT took a cost for a size, and ignored other settings](ccxt-cost-taken-as-size.md)
- [With `number = Decimal`, an order's cost was inexact](ccxt-decimal-cost-is-inexact.md)
- [A CCXT edit by name said that an open order was replaced](ccxt-edit-by-name-says-open-order-is-gone.md)
- [A sound CCXT edit by name failed because another was refused](ccxt-edit-by-name-superseded-by-refused-rival.md)
- [After a CCXT edit, the order's name read as cancelled](ccxt-edit-drops-the-name.md)
- [A CCXT edit that ran was called unsent](ccxt-edit-retry-forgets-that-it-ran.md)
- [CCXT rounded a sale's new price down](ccxt-edit-rounds-a-sale-down.md)
- [CCXT called a filled order not found](ccxt-filled-order-not-found.md)
- [CCXT called a market order's repeat another action](ccxt-market-repeat-called-another-action.md)
- [A CCXT market order traded after its retry was refused](ccxt-market-retry-refused-then-first-try-trades.md)
- [A CCXT order filled after its cancel by client id](ccxt-order-placed-after-its-cancel.md)
- [A CCXT order was signed after Ctrl-C had ended its call](ccxt-order-signed-after-ctrl-c.md)
- [CCXT's repeat of an edit with no side failed once it had filled](ccxt-repeat-of-a-filled-edit-is-not-found.md)
- [A repeated CCXT edit by name ran again](ccxt-repeated-edit-by-name-runs-again.md)
- [CCXT rounded by a delisted market's steps](ccxt-rounds-by-old-steps.md)
- [After one error, a CCXT watch of trades failed for good](ccxt-watch-resumes-in-pruned-history.md)
- [`watch_orders(since=…)` dropped the ends of older orders](ccxt-watch-since-drops-fills.md)
- [Edits that meet their owner's offers stall a market](chained-self-trades-stall-a-market.md)
- [Beside a replay, the checker said that no order reached its book](checker-blames-books-beside-a-replay.md)
- [The checker took an action that waited for one admitted late](checker-calls-a-wait-a-late-admission.md)
- [The checker saw a match pass a better offer](checker-flags-a-passed-offer.md)
- [The outside checker gave a fence 1 s, where J7 gives it 2](checker-gives-a-fence-one-second.md)
- [The checker flags what D14 and D18 allow](checker-lags-expiry-and-saved-bids.md)
- [The outside checker failed now and then, with no broken promise](checker-misses-its-start.md)
- [Damage in the chronicle was not counted](chronicle-damage-is-not-counted.md)
- [Each claim searched all ties, kept places and arriving replacements](claims-search-ties-places-and-replacements.md)
- [`harbourline pass` went by the trader's own clock](cli-pass-goes-by-own-clock.md)
- [In a crowded group an order with a client id did not wait for its proceeds](client-id-bond-does-not-wait.md)
- [A cancel failed in a cut, though its group's brokers were listed](client-strays-to-the-far-side-of-a-cut.md)
- [A client showed its orders to brokers that it was not given](client-turns-to-unlisted-brokers.md)
- [The parts of a batch overtook each other](clients-batch-tail-overtakes-its-cancel.md)
- [A dead group's history was called an overload](clients-dead-group-called-overload.md)
- [clients-fix-mass-cancel-runs-twice: a mass cancel ran again after a kill](clients-fix-mass-cancel-runs-twice.md)
- [A FIX order overtook one that only looked short](clients-fix-order-overtakes-its-funding.md)
- [A FIX order overtook what a replacement saved](clients-fix-order-overtakes-replacements-refund.md)
- [A FIX post-only order overtook the taker that cleared its way](clients-fix-post-only-overtakes-earlier-taker.md)
- [A FIX session that fell behind once never caught up](clients-fix-session-never-catches-up.md)
- [After one pause, a private account's stream never came back](clients-fix-stays-slow-after-a-restart.md)
- [A FIX taker lay open behind its session's replacement](clients-fix-taker-waits-open-behind-replacement.md)
- [A late repeat of a busy order's cancel was called private](clients-late-cancel-of-busy-order-is-private.md)
- [A broker could hold up `trades` and `statement` for as long as it liked](clients-liar-drips-history.md)
- [An old reading made a proof end while the order was still open](clients-liar-empties-claims-and-proofs.md)
- [A broker could make honest custodians look as if they had ignored a cancel](clients-liar-frames-custodians-for-a-cancel.md)
- [A broker's huge frames froze the Rust client](clients-liar-frames-freeze-the-client.md)
- [One liar could make a maker's share look private](clients-liar-makes-a-share-private.md)
- [A broker could leave signed requests out of history](clients-liar-thins-a-statement.md)
- [One broker could make an owner's proof public](clients-one-broker-takes-owners-proofs.md)
- [clients-one-dead-broker-bars-pruned-reads: one dead broker barred Python's reads of pruned history](clients-one-dead-broker-bars-pruned-reads.md)
- [One member that was behind barred statements](clients-one-member-behind-bars-statements.md)
- [clients-page-resumes-a-cut-book: the page showed no asks beside 50 levels](clients-page-resumes-a-cut-book.md)
- [clients-page-saves-no-certificate: no certificate could be saved on a private network](clients-page-saves-no-certificate.md)
- [A certificate by the panel needed the group that was cut off](clients-panel-certificate-needs-cut-off-group.md)
- [A post-only order passed the taker that cleared its way](clients-post-only-overtakes-taker-of-other-programs-offer.md)
- [A silent broker held up Python's word that a record is private](clients-python-share-waits-for-silent-broker.md)
- [Two lying brokers outvoted a slow honest one](clients-python-two-liars-outvote-slow-honest-broker.md)
- [A recent `since` was called pruned](clients-recent-since-called-pruned.md)
- [`/v1/fills` gave one leg of a sweep as the whole fill](clients-sweep-shown-as-one-leg.md)
- [Two lying brokers barred a client's orders, or ended its cancel](clients-two-brokers-bar-a-sessions-orders.md)
- [One liar in each of two groups made every command fail](clients-two-groups-liars-bar-a-cancel.md)
- [A watch of orders died when an old order ended](clients-watch-orders-dies-when-old-order-ends.md)
- [A closed Python client still paid](closed-python-client-still-pays.md)
- [`buy` waited three times for a stalled group](command-outlasts-its-timeout.md)
- [The container cannot start a peer that was set up by the manual](container-cannot-find-the-genesis-file.md)
- [After a step of one group's clocks, a cross traded at the later offer's price](core-clock-step-prices-cross-wrongly.md)
- [After a step of one group's clocks, sweeps were refused as too late](core-clock-step-refuses-sweeps.md)
- [A refused ioc cancelled an offer that was placed after the refusal](core-dead-claim-cancels-later-offer.md)
- [Three sound members stayed down after a handover](core-handover-leaves-one-holder-stuck.md)
- [A change of key stopped a group that had one member down](core-handover-stops-group-until-newcomer-has-state.md)
- [A later claim passed one that met its owner's offer](core-later-claim-passes-a-claim-that-meets-an-own-offer.md)
- [A member that missed two handovers never caught up from two sound ones](core-one-offers-one-gives-blocks-group-stuck.md)
- [Two groups that reached each other kept a fill in doubt](core-partners-in-reach-stay-in-doubt.md)
- [A member that caught up slowly under load never finished](core-pause-during-catch-up-sticks-for-good.md)
- [A member filled its own uplink with requests, and never caught up](core-requests-fill-thin-uplink.md)
- [A stop does not end an order from a fast clock](core-stop-forgets-order-of-fast-clock.md)
- [A sweep settled by halves after two handovers](core-sweep-settles-by-halves-after-two-handovers.md)
- [A member behind a slow link was sent the log over and over](core-thin-link-catch-up-stops-group.md)
- [One stop barred a signer that cites no height for good](core-uncited-orders-stopped-for-good.md)
- [A maker skipped the cancel delay with replacements that it withdrew](core-withdrawn-replacements-skip-cancel-delay.md)
- [The client core's warnings and reasons did not reach Python or JavaScript](cores-reasons-do-not-reach-the-caller.md)
- [A courier misjudges its line, and never leaves it](courier-misjudges-its-line.md)
- [Crossing replacements jammed a market](crossing-replacements-jam-a-market.md)
- [Two brokers that were cut off together had an order refused](cut-off-brokers-refuse-an-order.md)
- [A member that is cut off treats accounts as public](cut-off-member-keeps-accounts-public.md)
- [A member that was cut off served history to a revoked key](cut-off-member-serves-a-revoked-key.md)
- [A key could spend its daily limit twice within moments](daily-limit-is-spent-twice.md)
- [The first question after damage to three chronicles got "cannot tell"](damaged-chronicles-cannot-tell.md)
- [A switch fired after timely renewals, when its group's clocks stepped ahead](dated-renewal-fires-early-after-a-step.md)
- [A member that was known to be dead was waited for](dead-member-is-waited-for.md)
- [Replacing a dead member dropped the auditor](dead-members-successor-drops-the-auditor.md)
- [A dead session's quote traded after an outage](dead-sessions-quote-trades-after-an-outage.md)
- [A firm's stale sweeps got its lone sweeps refused](debts-refuse-lone-sweeps.md)
- [`market delist` now and then ends the wrong market, and fails](delisting-misses-a-successor.md)
- [A deposit to the reserve reads as a withdrawal](deposit-to-the-reserve-reads-as-a-withdrawal.md)
- [`dev` could serve its page on a port that browsers refuse](dev-picks-a-port-that-browsers-refuse.md)
- [A doctored file passes for one of an older release](doctored-file-passes-for-an-old-one.md)
- [A `session_rate` that the peer accepted shut out every client](door-accepted-session-rate-shuts-out-all.md)
- [door-broker-crashes-the-audit: a broker could crash the audit](door-broker-crashes-the-audit.md)
- [Batches of retries timed out, and got other traders refused](door-client-id-retries-time-out.md)
- [Fetches' credentials filled a broker's memory](door-fetch-credentials-fill-memory.md)
- [door-fix-dies-of-idle-connections: idle connections made the gateway exit](door-fix-dies-of-idle-connections.md)
- [door-fix-keeps-oversized-fields: rejected orders kept their long fields](door-fix-keeps-oversized-fields.md)
- [door-fix-resends-fill-memory: 183 KB of ResendRequests took 1.5 GB](door-fix-resends-fill-memory.md)
- [Idle sessions kept their largest buffers](door-idle-sessions-keep-their-buffers.md)
- [Junk seals took others' slots](door-junk-seals-shut-out-takers.md)
- [One caller filled a broker's room for actions](door-one-caller-shuts-out-all-orders.md)
- [Frames of pings stopped a group](door-ping-frames-stop-a-group.md)
- [Late repeats were called private, or never ended](door-reposted-transfer-is-private.md)
- [A revoked viewing key kept its stream](door-revoked-viewer-keeps-its-stream.md)
- [A repeated sealed order lost its answer](door-sealed-retry-loses-its-answer.md)
- [A stranger's seal overheard an answer, or held its id](door-strangers-seal-gets-a-private-answer.md)
- [A key with no funds filled history with settings of its switch](door-unfunded-switches-fill-history.md)
- [One WebSocket filled a peer's memory](door-websocket-pings-fill-memory.md)
- [A FIX drop copy gave a trade another time](drop-copy-has-other-times.md)
- [A drop copy gave a fill another ClOrdID than its report](drop-copy-names-the-wrong-order.md)
- [Tiny accounts filled the room for early reductions](dust-fills-the-room-for-reductions.md)
- [One key's reductions slowed a broker's other orders](early-reduction-slows-a-broker.md)
- [Any number of early reductions could lapse in one commit](early-reductions-lapse-in-one-commit.md)
- [An edit that was sent as a cut began lost its offer](edit-at-a-cut-loses-its-offer.md)
- [An edit called untraded size filled, and dropped it](edit-calls-untraded-size-filled.md)
- [The second edit of a chain counted lots that had not traded](edit-counts-picks-that-came-back.md)
- [An edit holds behind an order that waits, and no instant exchange explains the race](edit-holds-behind-a-waiting-order.md)
- [A chained edit counts a pick whose fill has aborted](edit-in-doubt-counts-an-aborted-pick.md)
- [An edit that met a fill in doubt never counted it](edit-in-doubt-never-counts-its-fill.md)
- [An edit was placed after its key was revoked, or its market halted](edit-is-placed-after-a-revocation.md)
- [An edit that still waited as an outage ended lost its turn](edit-loses-its-turn-at-a-healing.md)
- [An edit never counted a fill that settled before its answer, or two edits back](edit-never-counts-a-fill-that-settled-first.md)
- [A different edit passed for a repeat](edit-of-a-replacement-passes-for-a-repeat.md)
- [An edit passed an earlier reduction, and the audit failed](edit-passes-an-earlier-reduction.md)
- [One replacement spent the funds that were set aside for another](edit-spends-another-edits-funds.md)
- [An edit that ended its offer and placed nothing passed for a success](edit-that-places-nothing-passes-for-done.md)
- [An edit was told that there was nothing to replace, and nothing had traded](edit-told-its-offer-had-traded.md)
- [An edit of the price undid a reduction](edit-undoes-a-reduction.md)
- [One trader's edits of one offer stalled its group](edits-of-one-order-stall-its-group.md)
- [A cancel took an offer from an order that had come to rest across it](end-passes-a-resting-order.md)
- [A cancel passes an order that needs over 3.5 s for its owner's offers](end-passes-order-behind-many-own-offers.md)
- [A cancel passed a sweep that waited in another market](end-passes-sweep-in-another-line.md)
- [An edit that had ended was answered as resting](ended-edit-is-answered-as-resting.md)
- [An ended offer was read as open](ended-offer-is-read-as-open.md)
- [An offer that had ended blocked its market for as long as a sweep held it](ended-offer-stays-tied.md)
- [The example bot did less than its guide says](example-bot-does-less-than-its-guide.md)
- [An expired grant left a bot's orders live, with no way to cancel them](expired-key-cannot-cancel.md)
- [An expired key's open stream went on for up to 12 s](expired-key-keeps-its-stream.md)
- [An expired key read its owner's orders](expired-key-reads-by-reducing.md)
- [An expired key watched an order by cancelling its retry](expired-key-watches-an-order.md)
- [Each expiry of a held offer scanned every open fill](expiry-scans-every-fill.md)
- [A sweep that failed made others' orders pay more](failing-sweep-costs-others-their-price.md)
- [An over-faulted sender can end any ask](false-sender-ends-an-ask.md)
- [A far broker could fetch no history](far-broker-drops-every-fetch.md)
- [A poll by time can skip a trade if two groups' times are far apart](far-clocks-make-a-poll-skip.md)
- [An idle group on a slow link was called overloaded](far-group-is-called-overloaded.md)
- [Peers and clients never connected over a long link](far-peers-never-connect.md)
- [A filled order had no fate while the seller's group was down](fate-needs-the-partner.md)
- [Actions had no fate a minute after an overload](fates-outlast-an-overload.md)
- [With a firm's fee, the last of a holding could never be sold](fee-bars-the-last-sale.md)
- [A member that fetches a flood keeps only the flood](fetched-flood-pushes-out-history.md)
- [A switch that fired after a stall stopped its markets again](fired-switch-stops-a-market-again.md)
- [A first try could be dated in the future](first-try-dated-in-the-future.md)
- [fix-asset-stuck-for-good-with-pruned-history: one unknown request barred an asset for good](fix-asset-stuck-for-good-with-pruned-history.md)
- [fix-bid-cancels-ask-being-replaced: a maker that moved its quotes lost one side](fix-bid-cancels-ask-being-replaced.md)
- [A FIX cancel behind a rejected replacement was told that its live order was Rejected](fix-cancel-behind-rejected-change-calls-live-order-rejected.md)
- [A FIX cancel in a dead market holds up orders in sound ones](fix-cancel-in-a-dead-market-holds-up-others.md)
- [FIX rejected cancels in a successor market](fix-cancel-misses-successor.md)
- [A mass cancel of bids had a sale rejected](fix-cancel-of-bids-rejects-a-sale.md)
- [A FIX cancel that was in flight at the upgrade left its order open](fix-cancel-refused-after-upgrade.md)
- [fix-cancel-starves-when-disks-are-short: a cancel shared its request with refused orders](fix-cancel-starves-when-disks-are-short.md)
- [fix-cancel-waits-for-another-assets-outage: a cancel waited behind an order of another market](fix-cancel-waits-for-another-assets-outage.md)
- [With no roster file, FIX panicked at every start](fix-cannot-start-without-its-roster.md)
- [fix-catch-up-stops-short-of-its-limit: a gap of 3,700 changes stopped the gateway](fix-catch-up-stops-short-of-its-limit.md)
- [Past its capacity the FIX gateway slowed down, and blamed the network](fix-collapses-under-load.md)
- [One asset's outage got a FIX session's orders rejected in sound markets](fix-dead-asset-bars-sound-market.md)
- [FIX denied an open market just after a mistyped symbol](fix-denies-a-new-market.md)
- [fix-dies-with-its-log: a closed or stuck log stopped the gateway](fix-dies-with-its-log.md)
- [fix-drop-copy-skips-first-trades: a drop copy began at its first read](fix-drop-copy-skips-first-trades.md)
- [fix-empty-password-opens-session: an empty password let anyone trade](fix-empty-password-opens-session.md)
- [FIX gave a fill of an order that was never New](fix-fill-without-new.md)
- [No FIX report called an order Filled, if a replacement waited for its last fill](fix-filled-under-a-replacement.md)
- [A later sale still funded a FIX session's first order in an asset](fix-first-order-funded-by-later-sale.md)
- [A frozen FIX gateway left its orders live](fix-frozen-gateway-leaves-orders-live.md)
- [FIX requests that only looked short went one at a time](fix-invested-maker-falls-behind.md)
- [A later FIX request changed what an earlier one did](fix-later-request-changes-an-earlier-one.md)
- [fix-logon-fields-ignored: three fields of a Logon were ignored](fix-logon-fields-ignored.md)
- [With no lease, FIX sent no mass cancel in a listed market](fix-mass-cancel-needs-a-lease.md)
- [FIX reported New for an order that was never on offer](fix-new-for-order-never-on-offer.md)
- [A reset just after an upgrade lost unread FIX fills](fix-old-journal-loses-unread-fills.md)
- [A FIX order was Replaced before it was New](fix-order-is-replaced-before-it-is-new.md)
- [An order left the FIX gateway after its client's Logout](fix-order-leaves-after-logout.md)
- [FIX called an open successor delisted](fix-order-misses-successor.md)
- [fix-order-overtakes-mass-cancel: an order was rejected for funds that a mass cancel was freeing](fix-order-overtakes-mass-cancel.md)
- [A FIX order passed its session's mass cancel](fix-order-passes-its-mass-cancel.md)
- [fix-order-runs-before-ioc-ends: an order was rejected for funds that an IOC still held](fix-order-runs-before-ioc-ends.md)
- [fix-orders-go-unsealed: one liar jumped every FIX order](fix-orders-go-unsealed.md)
- [FIX placed orders after the mass cancel that was meant for them](fix-orders-outlive-a-mass-cancel.md)
- [A session's first two orders in a successor ran in reverse](fix-orders-swap-in-a-successor.md)
- [A FIX order outlived its client's disconnect](fix-refused-disconnect-cancel-is-dropped.md)
- [A FIX reduction was rejected, and the order traded on at its old size](fix-rejected-reduction-leaves-order-live.md)
- [A rejected FIX replacement could leave no order](fix-rejected-replacement-ends-its-order.md)
- [A FIX order that was sent again got a stale status](fix-resend-gets-stale-status.md)
- [A rejected FIX replacement that is resent gets no status](fix-resent-rejected-change-gets-no-status.md)
- [A FIX Logon that reset lost the fills that were sent and not read](fix-reset-loses-unread-fills.md)
- [A FIX gateway traded on with nothing to cancel after it](fix-runs-on-without-its-warden.md)
- [The second of two mass cancels ran again after a kill](fix-second-mass-cancel-runs-twice.md)
- [The FIX gateway sent a maker's two edits in turn](fix-sends-two-edits-in-turn.md)
- [fix-short-admit-window: a short admit window refused every request](fix-short-admit-window.md)
- [fix-slow-reader-loses-missed-fills: a client that read steadily lost 8,000 fills](fix-slow-reader-loses-missed-fills.md)
- [A FIX gateway placed orders whose client had gone](fix-start-places-cancelled-orders.md)
- [A FIX status said New for an order that had filled](fix-status-is-stale.md)
- [Stopping the FIX gateway skipped `cancel_on_disconnect`](fix-stop-leaves-orders-live.md)
- [Behind a tunnel, a FIX session needed no password](fix-tunnel-opens-sessions.md)
- [A FIX gateway with no lease sent no cancel](fix-unconfirmed-gateway-cannot-cancel.md)
- [A killed FIX gateway's orders stayed after a failed restart or an outage](fix-warden-gives-up.md)
- [A partner whose link flaps keeps fills in doubt past 10 s](flap-pauses-appeals-again.md)
- [A fok that could not fill hid an offer from later orders](fok-hides-an-offer.md)
- [A member kept another group's chronicle](foreign-chronicle-is-kept.md)
- [Another group's files made a member delete its history for good](foreign-files-delete-history.md)
- [An old grant that had run was given `might_run: false`](forgotten-grant-called-not-run.md)
- [A program of format 9 refuses its own blocks](format-9-refuses-its-own-blocks.md)
- [Freqtrade bought twice after a group paused](freqtrade-buys-twice-after-a-pause.md)
- [With a broker's fee, Freqtrade could not sell what it had bought](freqtrade-cannot-sell-with-a-fee.md)
- [Freqtrade bought 0.1 BTC and sold 0.16](freqtrade-sells-more-than-it-bought.md)
- [After one pause, fresh sales were refused as expired](fresh-sale-is-refused-as-expired.md)
- [A fresh statement failed to verify](fresh-statement-does-not-verify.md)
- [Lowering the retention on a full archive deleted history within it](full-archive-loses-history.md)
- [Clients could keep an operator from voting](full-house-bars-the-operator.md)
- [After a pause, a hub with no time to spare stalled for over a minute](full-hub-stalls-for-a-minute.md)
- [A key with funds uses up a short group's reserve](funded-cancels-use-up-a-reserve.md)
- [An order's further fill passed an older order of its side](further-fill-passes-an-older-order.md)
- [Another firm saw private orders, as their gateway](gateway-sees-private-orders.md)
- [A key with grants in two assets of three could not learn that a client id was unused](granted-key-is-never-told-not-found.md)
- [A granted key lost its answers beside a stopped group](granted-key-loses-answers-beside-a-stopped-group.md)
- [A group stays short of space after a flood has gone](group-stays-short-after-a-flood.md)
- [A gtc that misses another takes effect in parts](gtc-acts-in-parts.md)
- [An offer that gave way was hidden from a gtc, but not from a later ioc](gtc-misses-an-offer-that-gives-way.md)
- [A network that was half upgraded had no panel](half-upgraded-network-has-no-panel.md)
- [A handover that was promised for the end of the gap never came](handover-after-the-gap-never-comes.md)
- [A handover beside a proven liar stopped the group](handover-beside-a-liar-stops-the-group.md)
- [An order passes a held offer, and the holder takes nothing](held-offer-is-passed-for-nothing.md)
- [An offer that a fill held at an upgrade lost its rank](held-offer-loses-its-rank-at-an-upgrade.md)
- [A peer that waited for its members trusted its fast clock](held-peer-trusts-its-fast-clock.md)
- [A renewal that was held up made a switch a short one](held-renewal-makes-a-switch-short.md)
- [A renewal that is held back puts off the account's switch](held-renewal-puts-off-a-switch.md)
- [A held setting of a short switch undid a later one](held-short-switch-undoes-a-later-one.md)
- [Three readers mistook history that is away](history-away-taken-for-pruned.md)
- [`/v1/prepare` named a market that had a successor](http-prepares-a-delisted-market.md)
- [An id that only looked different paid again](id-that-looks-alike-pays-again.md)
- [After a partition, a fill's end reached its client 2 s late](in-doubt-fate-waits-two-seconds.md)
- [An order that cited a future height outlived a stop](invented-height-outlives-a-stop.md)
- [An ioc passed the best offer while that traded one lot](ioc-passes-offer-that-claims.md)
- [An ioc traded after its expiry](ioc-trades-after-its-expiry.md)
- [The JavaScript package does not allow for the program around it](javascript-does-not-allow-for-its-host.md)
- [JavaScript's cursors skipped trades in silence](javascript-skips-trades.md)
- [A size in JSON could be "200 lots"](json-gives-lots-for-a-size.md)
- [One trade has different times in different clients](kb10-times-of-a-trade.md)
- [KB12: one liar could make `status` hide a cut](kb12-liar-hides-a-cut.md)
- [A failover between sites was taken for an overload](kb14-failover-taken-for-overload.md)
- [A failover between sites still failed takers now and then (KB14)](kb14-still-fails-now-and-then.md)
- [A commit that one member had opened could stay shut for the others](kb15-parts-shown-to-some.md)
- [KB17: two twice-admitted cancels could halt an upgrade from rules 2](kb17-two-doubled-cancels.md)
- [An order could be sealed for retired members](kb2-seal-before-members-are-confirmed.md)
- [A group waited ever longer for a member that had provably lied](kb22-waiting-for-a-proved-liar.md)
- [Four faults that were seen once (KB23)](kb23-four-sightings.md)
- [A refused search went on for ever, and a revoked key never learnt its answer](kb24-search-that-is-refused.md)
- [A huge record held up a Python client's event loop](kb25-python-decodes-on-its-event-loop.md)
- [A member that dropped seals could raise its victims' timeouts](kb27-dropped-seals-raise-timeouts.md)
- [A member could jump an order by signing twice](kb27-jump-by-signing-twice.md)
- [Any member could jump a gtc order from the page or from HTTP (KB27)](kb27-page-orders-go-unsealed.md)
- [An order that shared a request with a cancel could be jumped](kb27-takers-apart-from-cancels.md)
- [Private records could be confirmed by guessing](kb29-private-records-can-be-guessed.md)
- [A stray log refused a start, now and then (KB32)](kb32-stray-log-refuses-a-start-by-chance.md)
- [Checks that excused or missed faults (KB33)](kb33-checks-that-excused-faults.md)
- [The manual contradicted itself](kb34-manual-contradicts-itself.md)
- [KB35: the page said that a filled order was resting](kb35-page-says-resting.md)
- [KB36: the page's guard against repeats let an order trade twice](kb36-page-trades-twice.md)
- [KB37: a press on Cancel was lost while the page said "Cancelled."](kb37-page-loses-a-cancel.md)
- [KB38: smaller untruths of the page](kb38-page-small-untruths.md)
- [Overload refused a switch's renewal like an order](kb39-overload-fires-a-switch.md)
- [Any panic in the HTTP API ended the member](kb40-a-panic-in-the-api-ends-the-member.md)
- [One member's `overloaded` was final](kb42-one-members-overload-is-final.md)
- [A fok listed an own offer as cancelled that was not](kb44-own-offer-listed-but-filled.md)
- [A proof of claims could leave out refused claims unnoticed](kb7-last-claims-of-an-ended-offer.md)
- [KB8: a genuine file stops verifying for a stranger after handovers and pruning](kb8-files-after-handovers-and-pruning.md)
- [kb9-fix-journal-tail: KB9, a lost batch could pass for a torn write](kb9-fix-journal-tail.md)
- [A line was refused because a claim in a kept place waited for a later order](kept-place-waits-for-a-later-order.md)
- [A key ends its owner's offers where it has no grant](key-ends-offers-in-another-asset.md)
- [An owner could not withdraw a pass](known-owners-pass-cannot-be-withdrawn.md)
- [A lapsed lease kept a book down for half a second more](lapsed-lease-kept-a-book-down.md)
- [A switch that is not renewed passes an earlier order](lapsed-switch-passes-earlier-order.md)
- [One account's lapsing sessions kept everyone from the book](lapsing-sessions-hide-the-book.md)
- [A market's last fill put its successor down](last-fill-puts-the-successor-down.md)
- [The sale that empties an account was told a fee that it never paid](last-sale-is-told-a-fee-it-never-paid.md)
- [Lowering a last sale's fee changed its repeat, and showed a sealed order's key](last-sales-fee-was-fitted-unasked.md)
- [A late approval of an asset said that its symbol was taken](late-approval-says-symbol-is-taken.md)
- [A cancel-all that was signed late ended its own program's next quote](late-cancel-all-cites-next-quote.md)
- [A cancel of an order that had filled said that no lots had](late-cancel-says-that-no-lots-filled.md)
- [A late renewal left a switch half fired](late-renewal-leaves-a-switch-half-fired.md)
- [A late renewal let an old disarming undo a later arming](late-renewal-lets-a-disarming-run.md)
- [An order behind many own offers waited out the delay again and again](late-self-trade-delay-repeats-for-each-fill.md)
- [A read left out a settled fill, and did not say so](late-sweep-hides-certified-fill.md)
- [A later edit passed a reduction](later-edit-passes-reduction.md)
- [The later of two offers at one price traded first](later-offer-at-one-price-trades-first.md)
- [A later order took an offer that an older one could not have](later-order-takes-offer-that-gives-way.md)
- [A later sweep took lots that a waiting order needed](later-sweep-takes-a-waiting-orders-lots.md)
- [Python's last orders had holes once one asset had pruned](latest-orders-skip-the-pruned-side.md)
- [A repeated CCXT edit by name said that the order was not found](lead-ccxt-edit-retry-says-not-found.md)
- [An order traded after its retry was refused](lead-ccxt-rejected-retry-then-trades.md)
- [FIX market data did not say that a book was provisional](lead-fix-book-drops-in-doubt.md)
- [The ClOrdID of a rejected FIX replacement still named the order](lead-fix-refused-replacement-becomes-original.md)
- [A fok of one lot was refused as too large](lead-fok-of-one-lot-has-too-many-offers.md)
- [`forgotten` did not say that a stop may have run](lead-forgotten-after-a-surge.md)
- [HTTP listed no claims on an offer from before format 3](lead-old-offers-claims-are-said-to-be-none.md)
- [A cancel in a Python batch waited behind its stuck orders](lead-python-batch-cancel-waits-for-orders.md)
- [Restarts in turn made a leap of a step of all clocks](lead-restart-after-clock-step-fires-switches.md)
- [Some restored backups were not taken to be old](lead-restored-backup-is-not-doubted.md)
- [A retired founder was given a seat that its peer could not take](lead-retired-founder-gets-a-seat-it-cannot-take.md)
- [A retry with a bad pass was told `timeout`](lead-retry-with-bad-pass-is-timeout.md)
- [A revocation was refused for want of a bond](lead-revocation-needs-a-bond.md)
- [A maker could get no certificate for a sweep that was half settled at the upgrade](lead-share-of-a-sweep-half-settled-at-upgrade.md)
- [A try could run after its retry had been refused as `superseded`](lead-superseded-retry-then-trades.md)
- [After an upgrade from format 2, a maker's balances were seldom whole](lead-upgrade-leaves-balances-never-whole.md)
- [A viewer was refused a fill that it listed](lead-viewer-is-refused-a-fill-it-lists.md)
- [The end of one group's lease left a partner's fills in doubt](lease-strands-a-fill.md)
- [With one of three groups down, the others could have no second handover](lease-three-groups-one-down-no-second-handover.md)
- [Takers were refused for 2 s after groups resumed from a long pause](lease-warning-outlasts-its-cause.md)
- [An action that lacked only its bond was told `insufficient_funds`](ledger-bond-called-insufficient-funds.md)
- [A large maker's cancel-alls froze every book of the group](ledger-cancel-alls-freeze-books.md)
- [A maker kept a cross going, and so got a last look](ledger-cancel-passes-claim-behind-cross.md)
- [A delayed cancel-all did not count the iocs that it ended](ledger-delayed-cancel-all-miscounts.md)
- [One maker's cancels got everyone else's refused](ledger-delayed-cancels-crowd-out-others.md)
- [A short setting of the switch undid a later one](ledger-delayed-switch-undoes-later-setting.md)
- [Two groups with full streams never heard each other again](ledger-full-streams-deadlock-two-groups.md)
- [A group that had missed two handovers took streams from retired keys](ledger-has-no-lease.md)
- [Hints in a partition let a new order pass a resting one](ledger-hints-let-new-order-pass-after-partition.md)
- [A maker with 257 offers could pull them with no delay](ledger-ladder-self-trade-skips-delay.md)
- [A late repeat ran again in a crowded group, or was called refused](ledger-late-repeat-runs-in-a-crowded-group.md)
- [A new order took a bid whose claim a partition had held up](ledger-new-order-passes-cross-after-partition.md)
- [Offers traded after their switch was due](ledger-overdue-switches-let-offers-trade.md)
- [Two sweeps of one trader kept each other's funds, and both lost](ledger-own-sweeps-both-contended-after-1s.md)
- [An ioc in flight at the upgrade was refused, though it had cancelled an own offer](ledger-refused-ioc-cancelled-own-offer-at-upgrade.md)
- [A maker skipped the cancel delay by trading with itself](ledger-self-trade-skips-cancel-delay.md)
- [A cancel-all waited out a beaten sweep's pause](ledger-stop-waits-out-sweeps-pause.md)
- [A key with no funds got others' orders refused as overloaded](ledger-unfunded-key-fills-waiting-room.md)
- [The audit failed on a message that was resent after the upgrade](ledger-upgrade-fails-audit-on-resent-witness.md)
- [A fill that was in doubt at the upgrade settled by halves](ledger-upgrade-splits-appealed-fill.md)
- [A grant that waited undid the revocation behind it](ledger-waiting-grant-undoes-revocation.md)
- [A sweep of over 1,024 trades in several groups was called aborted](ledger-wide-sweep-past-1024-is-aborted.md)
- [A test's liar copied its probe, and seemed to jump a sealed order](liar-copies-a-tests-probe.md)
- [One liar could cut a page of claims short](liar-cuts-a-page-of-claims.md)
- [One broker made an offer that had traded show no claims](liar-empties-an-offers-claims.md)
- [Lying brokers had Python call kept history pruned](liars-have-history-called-pruned.md)
- [Two liars made a sealed cancel go plain](liars-make-a-sealed-cancel-go-plain.md)
- [A claim passed an older gtc to break a ring that was not there](line-gives-way-with-no-ring.md)
- [Orders that expired in a line held up the claims ahead of them](line-held-by-orders-that-expire.md)
- [Two keys can hold up a side of a market](line-held-by-small-offers.md)
- [An ioc fell between an offer and its replacement](line-ioc-passes-a-replacement.md)
- [A cancel-all waited two exchanges for each ioc in line](line-keeps-places-for-stopped-iocs.md)
- [A later order went before a claim that waited](line-later-order-goes-first.md)
- [Two keys made a small cross take a round trip for each order](line-match-stops-at-own-offer.md)
- [A busy market on slow links sometimes refuses its line](line-refused-on-slow-links.md)
- [A new asset failed every granted key's calls over all assets](listing-fails-a-granted-keys-calls.md)
- [Three members' halt left a new successor open](listing-halt-misses-a-successor.md)
- [A cancel fell back behind the orders that it had passed](load-cancel-loses-its-rank.md)
- [A cancel's second copy waited 13 s behind refused orders](load-cancels-wait-behind-sleeping-orders.md)
- [Two FIX orders overtook their funding](load-fix-buy-overtakes-sale-after-a-cancel.md)
- [A question about a client id was stored as an order](look-up-is-stored-as-an-order.md)
- [A look-up by client id waits for a try that its own cancel has barred](lookup-waits-for-a-try-that-is-barred.md)
- [A race's loser waited for a sweep that it had not lost to](loser-waits-for-a-sweep.md)
- [A race's losers were told that an offer had gone, and it stayed open](losers-told-gone-too-soon.md)
- [A seller that loses a race can prove nothing](losing-seller-has-no-proof.md)
- [A link that loses packets is slow to get its courier](lossy-link-is-slow-to-get-its-courier.md)
- [One lost acknowledgement stopped a market](lost-acknowledgement-stops-a-market.md)
- [A maker could call off an admitted edit](maker-calls-off-an-admitted-edit.md)
- [`market open` said that it waited for a group that had decided](market-open-says-it-waits.md)
- [A market order was priced from a watched book of any age](market-order-is-priced-from-an-old-watch.md)
- [A market order's repeat is misjudged](market-orders-repeat-is-misjudged.md)
- [A market order's repeat never learnt that its first try was refused](market-orders-repeat-never-learns-of-a-refusal.md)
- [A market stayed contended after a surge](market-stays-contended-after-a-surge.md)
- [A match paired offers by price, whichever came first](match-pairs-by-price.md)
- [A memo could change the direction of writing](memo-changes-direction.md)
- [A transfer to a mistyped account was paid, and lost](mistyped-account-is-paid.md)
- [A halt had "3 of the 3" motions, and the market traded on](motion-dated-by-a-wrong-clock.md)
- [Moving a member as the manual said convicted it](moved-member-is-convicted.md)
- [A resting order with a client id learnt its refusal only after 15 s](named-order-waits-out-its-refusal.md)
- [A member just above its reserve was never ready, and did not say why](never-ready-just-above-the-reserve.md)
- [A member on a new disk deleted the oldest trades from its archive](new-disk-prunes-the-archive.md)
- [A new grant revived a cancel that its revocation had barred](new-grant-revives-a-cancel.md)
- [A new grant revived the requests that a revocation had barred](new-grant-revives-barred-request.md)
- [A new key wrote off history that only the old one had](new-key-writes-off-the-only-history.md)
- [A new market's name had only 3 s to be looked up](new-name-has-three-seconds.md)
- [A new retention deleted all history](new-retention-deletes-all-history.md)
- [With no lease, no cancel was sent to an added asset](no-cancel-in-added-asset.md)
- [A member that fetched history refused its operator's commands](no-commands-while-history-is-fetched.md)
- [An offer traded for a while after its switch was due](offer-trades-after-its-switch.md)
- [A backup of format 1 that `rsync` restored was not taken to be old](ofix-rsync-restore-is-not-doubted.md)
- [An old firing counted for an asset that joined](old-firing-counts-for-a-newcomer.md)
- [A moved member was convicted when its old host started again](old-host-starts-after-a-move.md)
- [A watch calls a wholly filled order canceled](old-order-fills-under-its-cancel.md)
- [One broker could fill a client's memory](one-broker-fills-the-clients-memory.md)
- [One busy answer from a client's only broker ends a fetch of history](one-busy-answer-ends-a-fetch.md)
- [One member that restarts and dies leaves its group not ready](one-crash-makes-all-unready.md)
- [One key could have others' crossing edits refused](one-key-has-others-edits-refused.md)
- [With one member down, a repeated edit took 16 s and a proof 36 s](one-member-down-stalls-searches.md)
- [One client id took back two orders, and the answer told of one](one-name-takes-back-two-orders.md)
- [One stalled group held up or failed a whole batch](one-stalled-group-fails-a-batch.md)
- [One trader took all the room for waiting actions](one-trader-takes-all-room-to-wait.md)
- [One trader's reductions had all other buyers refused](one-traders-ends-shut-out-buyers.md)
- [Python listed no trades of an open order](open-order-lists-no-trades.md)
- [An open order lost its client id at the upgrade from format 4](open-order-loses-its-client-id.md)
- [An open order's time moved with each read](open-order-time-moves.md)
- [An archive could not bring back a member whose disk had filled](ops-archive-cannot-free-a-full-disk.md)
- [ops-archive-does-not-resume: a failed move was not tried again](ops-archive-does-not-resume.md)
- [ops-archive-read-error-deletes-history: a passing read error destroyed history](ops-archive-read-error-deletes-history.md)
- [The audit dropped a member's whole history if its archive was not there](ops-audit-drops-copy-with-absent-archive.md)
- [The audit failed on the first switch of an account from format 2](ops-audit-fails-first-switch-after-upgrade.md)
- [ops-audit-forgets-confirmed-roster: the audit forgot that the members were confirmed](ops-audit-forgets-confirmed-roster.md)
- [An order that began in history which is away had "no claims"](ops-away-claims-called-none.md)
- [A damaged index, or one made from a foreign file, denies orders](ops-bad-index-denies-orders.md)
- [ops-balances-above-header-dropped: opening balances were dropped in silence](ops-balances-above-header-dropped.md)
- [ops-balances-stray-quote-drops-rows: a quote mark swallowed rows of balances](ops-balances-stray-quote-drops-rows.md)
- [ops-broker-frames-custodians: a broker could have the custodians accused](ops-broker-frames-custodians.md)
- [ops-copy-back-undoes-trades: a directory that was copied back lost all that it had done](ops-copy-back-undoes-trades.md)
- [A copy-back without its mark set the newest log aside](ops-copy-back-without-mark-sets-own-log-aside.md)
- [A crash in the first start after a restore barred every later start](ops-crash-after-restore-bars-every-start.md)
- [A crash while a start swapped in readable copies lost the log](ops-crash-in-swap-loses-the-log.md)
- [ops-crash-in-upgrade-looks-like-restore: a crash in an upgrade cast doubt on a whole disk](ops-crash-in-upgrade-looks-like-restore.md)
- [ops-damaged-roster-stops-peer: an empty roster file kept a member down](ops-damaged-roster-stops-peer.md)
- [ops-deleted-history-stops-peer: deleting `history/` stopped the peer](ops-deleted-history-stops-peer.md)
- [ops-failed-history-read-stops-start: a weak sector in history stopped a start](ops-failed-history-read-stops-start.md)
- [ops-full-disk-bars-retention: a retention could not free a full disk](ops-full-disk-bars-retention.md)
- [ops-hung-archive-hidden-from-status: a hung archive blocked a member, and nothing said so](ops-hung-archive-hidden-from-status.md)
- [A deleted archive file came back at each start](ops-inherited-files-come-back.md)
- [ops-interrupted-upgrade-stops-group: an upgrade that was cut short looked like a restored disk](ops-interrupted-upgrade-stops-group.md)
- [ops-kept-history-said-pruned: history that one member keeps was called no longer kept](ops-kept-history-said-pruned.md)
- [A change of key, as the manual gave it, deleted a group's only full history](ops-key-change-drops-only-archive.md)
- [ops-large-limit-starves-other: a huge limit left peers serving nobody](ops-large-limit-starves-other.md)
- [A member on a low disk waits for ever for history that nobody has](ops-low-disk-never-ready.md)
- [A liar was forgiven by changing its address](ops-moved-liar-is-forgiven.md)
- [ops-one-copy-fails-the-audit: one stray file made the audit accuse a group](ops-one-copy-fails-the-audit.md)
- [With one member down and the others pruning, lists of trades fail](ops-one-dead-member-bars-latest-trades.md)
- [One member that is repairing its history bars proofs of claims](ops-one-repairing-member-bars-proofs.md)
- [ops-passing-read-error-bars-next-start: a member refused its own log](ops-passing-read-error-bars-next-start.md)
- [ops-passing-read-errors-delete-the-ledger: a read error at the start deleted a sound log and sound checkpoints](ops-passing-read-errors-delete-the-ledger.md)
- [Python takes honest brokers for forgers when the other group has pruned a fill](ops-pruned-fill-called-forged.md)
- [`status` does not show a read-only archive](ops-read-only-archive-not-shown.md)
- [A newcomer takes no history from below a hole, and `status` says that nobody has it](ops-ready-without-history-below-a-hole.md)
- [ops-repair-fills-the-disk: fetching history filled the disk](ops-repair-fills-the-disk.md)
- [A replaced broker blamed the group](ops-replaced-broker-blames-group.md)
- [ops-restart-bytes-does-nothing: one member could not shorten its restart](ops-restart-bytes-does-nothing.md)
- [ops-restore-with-archive-does-not-start: a copy that followed the archive's link did not start](ops-restore-with-archive-does-not-start.md)
- [ops-retention-frees-no-space: a new retention freed nothing](ops-retention-frees-no-space.md)
- [ops-round-gap-aborts-fills: an accepted setting aborted every fill](ops-round-gap-aborts-fills.md)
- [A group that was short of disk refused a sealed cancel](ops-short-group-refuses-sealed-cancel.md)
- [ops-sizeless-disk-counts-as-full: a file system with no size counted as full](ops-sizeless-disk-counts-as-full.md)
- [A statement of several assets dialled its custodians without end](ops-statement-of-many-assets-dials-for-ever.md)
- [`status` hides a hole in the history of a member with a retention](ops-status-hides-hole-in-history.md)
- [ops-status-hides-pruned-history: `first_height` stayed at 1](ops-status-hides-pruned-history.md)
- [ops-status-misses-slow-spare: a resting spare's slow disk was not named](ops-status-misses-slow-spare.md)
- [ops-thin-link-never-gets-history, ops-ready-without-history-on-thin-link: repair did not fit a thin link](ops-thin-link-never-gets-history.md)
- [ops-unindexed-history-denied: a ready member denied history that it had yet to index](ops-unindexed-history-denied.md)
- [A history file that was open at a crash, and could not be opened, kept the peer down](ops-unopenable-history-stops-start.md)
- [A history file that a start could not read is called no longer kept](ops-unread-history-called-no-longer-kept.md)
- [ops-upgrade-discards-own-log: the upgrade set a peer's own log aside](ops-upgrade-discards-own-log.md)
- [`OPTIONS /ready` calls any peer ready](options-calls-any-peer-ready.md)
- [Deleting `doubt` did not let a peer go on](order-deleting-doubt-does-not-help.md)
- [A liar could hold a member to an old checkpoint](order-liar-holds-a-transfer.md)
- [One slow clock in another group set a group's time](order-one-wrong-witness-sets-the-time.md)
- [Two members waited for a dead outgoing member, though the newcomer had the certificate](order-only-newcomer-has-last-certificate.md)
- [A handover dropped the outgoing member before its last commit was certified](order-outgoing-member-dropped-too-soon.md)
- [An order outlived its session's switch](order-outlives-its-sessions-switch.md)
- [The queue that an outage left was called an overload](order-queue-of-an-outage-called-overload.md)
- [A replaced spare said `ready` for good](order-replaced-spare-stays-ready.md)
- [An order rested after a cancel by its client id had found none](order-rests-after-its-cancel-by-client-id.md)
- [A retired peer counted among "all three others"](order-retired-peer-counts-as-a-witness.md)
- [A member that returned after a handover never took the checkpoint](order-returning-member-refuses-checkpoint-after-handover.md)
- [A sound member took a rival chain's checkpoint](order-rival-checkpoint-captures-a-member.md)
- [A member that stopped at a sealed commit with a checkpoint never caught up](order-stuck-at-a-sealed-checkpoint.md)
- [An order that waits as its book goes down gets the wrong turn](order-that-waits-as-its-book-goes-down.md)
- [An order lost its turn behind a post-only order of its request](order-waits-behind-a-post-only-one.md)
- [Withheld parts and a short pause stopped a group for good](order-withheld-parts-outlast-a-pause.md)
- [After an outage between sites, actions had no outcome for minutes](outage-leaves-actions-unanswered.md)
- [Opening balances were founded a thousand times too small](outside-balances-thousands-misread.md)
- [Every local user could read the opening balances](outside-opening-balances-readable-by-all.md)
- [Python's pass opened the whole account to its broker](outside-python-pass-opens-whole-account.md)
- [A client cancelled an order that had come to rest in an overload](overload-cancels-an-order-that-rests.md)
- [An overload still started appeals against partners that were about to answer](overload-starts-needless-appeals.md)
- [An overloaded run on forty machines failed its audit](overloaded-run-failed-its-audit.md)
- [A grant that was held up gave rights to a viewing key](overtaken-grant-promotes-viewing-key.md)
- [Cancel-alls that spare every offer kept everyone from the book](overtaken-stops-hide-the-book.md)
- [An offer that an answer listed as cancelled could still trade](own-offer-listed-as-cancelled-still-trades.md)
- [An own offer that an answer lists as ending outlived an upgrade](own-offer-outlives-an-upgrade.md)
- [An order that trades in a cut leaves the own offer that it passed](own-offer-stays-in-a-cut.md)
- [A group counted its own stall against all its partners](own-stall-is-counted-against-others.md)
- [Two sweeps of one owner waited for each other for a second](own-sweeps-deadlock.md)
- [Two sweeps of one owner wait for each other](own-sweeps-wait-for-each-other.md)
- [An order's owner was told that only its owner can prove a cancel](owner-is-told-only-the-owner-can-prove.md)
- [The page said "went into the book" of an order that had not met it](page-calls-a-saved-order-booked.md)
- [The page called an open order closed](page-calls-an-open-order-closed.md)
- [On the page, a cancel's answer erased an order's](page-cancel-erases-an-orders-answer.md)
- [The page does other than it showed](page-does-other-than-it-showed.md)
- [The page erased an unseen answer, misnamed a late fill, and gave a false deadline](page-erases-unseen-answer.md)
- [The page hid a trader's latest trades once older history was pruned](page-hides-kept-trades.md)
- [The page gave no notice of a fill in an outage](page-misses-a-fill-in-an-outage.md)
- [The page mixed up two keys between tabs](page-mixes-up-keys-between-tabs.md)
- [The page signed an order after a later "Cancel all"](page-order-outlives-cancel-all.md)
- [The page paid or ordered twice in an outage](page-pays-twice-in-an-outage.md)
- [The page reduced an edited order too far](page-reduces-edited-order-too-far.md)
- [A reload put the page on another market](page-reload-changes-the-market.md)
- [The page said for good that a filled order might still run](page-says-a-filled-order-may-still-run.md)
- [The page's word on an order was stale or missing](page-says-resting-after-the-end.md)
- [The page signed whatever its broker had prepared](page-signs-what-the-broker-prepares.md)
- [The page spent 30,075 EUR under a preview of 60](page-spends-under-an-old-preview.md)
- [A page's first order went to the founding market](page-starts-with-founding-markets.md)
- [The page's statement and some notices misled](page-statements-and-notices-mislead.md)
- [The page's test of an outage took a late fill for none](page-test-takes-a-late-fill-for-none.md)
- [Two tabs placed the same order twice](page-two-tabs-place-one-order.md)
- [Pages of commits never ended](pages-of-commits-never-end.md)
- [A payment that was made was answered as refused](paid-retry-is-refused.md)
- [A large cancel-all that met an arriving order failed the audit for good](panel-audit-fails-order-stopped-on-arrival.md)
- [A crossed book cleared 64 offers every 2 s](panel-crossed-book-clears-64-at-a-time.md)
- [After some handovers the panel filled up, and escrow stayed locked](panel-handovers-fill-the-panel.md)
- [A transfer from before an upgrade paid twice](panel-kb1-transfer-pays-twice-after-upgrade.md)
- [Rival sweeps all lost on slow links](panel-kb19-rival-sweeps-all-lose.md)
- [Seats that were approved together changed hands unheard (KB2)](panel-kb2-seats-approved-together.md)
- [A fill was made after its owner's switch had fired](panel-kb4-fill-after-fired-switch.md)
- [A stranger's switches got another trader's refused](panel-kb4-strangers-get-switch-refused.md)
- [A decision of over 2 MiB settled a fill by halves](panel-oversize-decision-splits-a-sweep.md)
- [An order rested after its cancel was answered](panel-overtaken-order-rests-after-its-cancel.md)
- [An ask that its owner's take has passed comes back in a cut](passed-ask-comes-back-in-a-cut.md)
- [A member that was paused again and again crashed](paused-member-crashes.md)
- [A paused program hung the Rust clients of its folder](paused-program-holds-roster-lock-in-rust.md)
- [A peer died of a full disk after the space was back](peer-dies-after-space-is-back.md)
- [A switch fired though its own request had disarmed it](pfix-disarming-waits-behind-a-cancel.md)
- [A group that was down hid another group's history in Python](pfix-enclosed-pledge-hides-own-history.md)
- [A sweep's certificate needed its cut-off home in all groups but one](pfix-sweep-certificate-needs-cut-off-home.md)
- [An order that waited for an end could be left with no place](place-is-lost.md)
- [The manual gave a false meaning to a cancelled order's reason](plain-cancel-is-called-cancelled-first.md)
- [A post-only edit that would take ended its old offer](post-only-edit-destroys-its-offer.md)
- [A post-only order that has waited is refused as `group_unreachable`](post-only-refused-unasked-after-a-wait.md)
- [Bytes from `prepare` could be admitted for 30 s](prepared-bytes-last-30-s.md)
- [A proof of a limit passed a purchase that was dated after its expiry](proof-passes-a-purchase-after-its-expiry.md)
- [Pruned history was called missing after a restart](pruned-history-called-missing.md)
- [A tiny payment barred the export of all balances](pruned-pool-bars-the-export.md)
- [A purchase passed a claim that was held back](purchase-passes-a-claim-that-follows.md)
- [A large batch heard of a partition late](python-big-batch-late-cutoff.md)
- [One broker could make every Python call raise](python-broker-error-becomes-yours.md)
- [Python called a genuine fill in an added asset forged](python-calls-a-genuine-fill-forged.md)
- [Python called honest brokers forgers while a group was down](python-calls-brokers-forgers-in-an-outage.md)
- [Python's calls for all assets left out one that had just joined](python-calls-leave-out-a-new-asset.md)
- [Two kinds of Python cancel were not sent with no lease](python-cancels-that-needed-a-lease.md)
- [Python's candles by name began at the last relisting](python-candles-omit-a-predecessor.md)
- [A cancel by client ids cancelled nothing if one order had filled](python-ccxt-cancel-by-names-cancels-none.md)
- [A ticker lost its last price after 1,000 changes of the asks](python-ccxt-ticker-loses-last.md)
- [CCXT's watches gave what a dead stream had left](python-ccxt-watch-gives-dead-state.md)
- [CCXT's `watch_my_trades` kept its first call's start](python-ccxt-watch-keeps-first-params.md)
- [CCXT's `watch_trades` skipped trades after an early error](python-ccxt-watch-trades-gap.md)
- [An order rested whole after its reduction was told that there was none](python-change-overtakes-its-order.md)
- [Closing the Python client said that sent orders were not sent](python-close-says-nothing-was-sent.md)
- [Python's `CutOff` comes late if its group ran for a moment](python-cutoff-comes-late.md)
- [Python's client does not allow for the program around it](python-does-not-allow-for-its-host.md)
- [The example maker could quote with no switch armed](python-example-maker-leaves-quotes.md)
- [Python called a forgotten retry not found](python-forgotten-retry-not-found.md)
- [Python's lists hid a fill that was in doubt](python-history-hides-in-doubt.md)
- [After a handover, Python could give up on an order](python-loses-an-order-to-late-stale-locks.md)
- [A receipt was called missing too soon, and paged trades were not checked](python-lost-two-checks-of-an-order.md)
- [`fetch_my_trades` failed for good once the quote asset was pruned](python-my-trades-hang-when-quote-pruned.md)
- [One broker's denial emptied a history in Python](python-one-denial-empties-history.md)
- [Python called a resting order `canceled` once its bond came back](python-open-order-called-canceled-when-bond-returns.md)
- [Python calls an order not found, and it then trades](python-order-not-found-then-trades.md)
- [Paging orders by time skipped those of the slower clock](python-orders-by-since-skip.md)
- [Python's paged trades and retries failed where the other group had pruned a fill](python-paged-trades-call-pruned-forged.md)
- [Another group's wrong clocks ended Python's pass](python-pass-ends-by-wrong-group.md)
- [Python went on signing passes that had ended](python-pass-stays-bad-after-time-jump.md)
- [Python called brokers forgers once a book's last change was pruned](python-pruned-head-called-forged.md)
- [Python's first call is refused after its key is granted again](python-refused-after-a-new-grant.md)
- [Python showed a broker the key behind each seal](python-sealed-order-shows-key.md)
- [Python passed a share's certificate with other positions](python-share-positions-unchecked.md)
- [Four silent brokers barred every action in Python](python-silent-brokers-bar-all-actions.md)
- [Python skipped public trades whose time was away](python-skips-trades-whose-time-is-away.md)
- [A broker that took over 2 s was useless to Python](python-slow-broker-bars-everything.md)
- [Python's stop of a symbol left the successor's offers open](python-stop-misses-the-successor.md)
- [Python gives a sweep's leg in another market](python-sweep-leg-of-another-market.md)
- [A sweep that had filled was not found by its client id](python-sweep-not-found-by-name.md)
- [A new Python program knew only the founding markets](python-takes-genesis-for-the-present.md)
- [A `Network` could not go to a worker, nor a refusal come back](python-values-cannot-reach-a-worker.md)
- [Python waited for the roster's lock without limit](python-waits-for-the-roster-lock.md)
- [`watch_orders` dropped the ends of orders older than the watch](python-watch-orders-misses-cancels.md)
- [A quiet peer stayed not ready after its wait had ended](quiet-peer-not-ready.md)
- [Three races had no explanation](races-with-no-explanation.md)
- [After the retention is raised, pruned history is missing for good](raised-retention-lacks-for-good.md)
- [A read was refused after 1.8 s of silence, whatever its timeout](read-is-refused-in-a-short-silence.md)
- [A read of a taker's order names no fill that is in doubt](read-of-a-taker-names-no-fill-in-doubt.md)
- [Six reads dropped the fills in doubt on their way to the caller](reads-drop-the-fills-in-doubt.md)
- [A member was ready without history that its one keeper could not read just then](ready-while-keeper-cannot-read.md)
- [A member was ready with gaps, after their one keeper had paused](ready-with-gaps-after-a-pause.md)
- [A member was ready with its archive lost](ready-with-its-archive-lost.md)
- [A rebuilt site kept one of its lost addresses](rebuilt-site-keeps-an-old-address.md)
- [A refused sweep's money was still locked for the next order](record-early-refusal-keeps-escrow.md)
- [An order that filled was told that it moved nothing](record-forgotten-though-it-filled.md)
- [A new order passed a resting one that crossed](record-kb11-new-order-passes-resting.md)
- [Fills were refused just after a restart, by groups that were ready (KB20)](record-kb20-refused-after-restart.md)
- [An aborted ioc was reported as unfilled](record-kb3-aborted-ioc-unfilled.md)
- [A backlog of sealed commits never drained](record-liar-slows-group-after-handover.md)
- [`reduce` called an order that was still claiming not open](reduce-calls-live-order-not-open.md)
- [A reduction counted in another market's lots](reduce-in-anothers-steps.md)
- [A bid that a reduction had closed stayed in its book](reduced-bid-jams-its-market.md)
- [A bid that was reduced in a cut was closed at the healing](reduced-bid-vanishes-after-a-cut.md)
- [Two clients gave a reduced order its old size](reduced-order-has-its-old-size.md)
- [A reduced offer that others took whole was called cancelled](reduced-own-offer-called-cancelled.md)
- [A reduction cancelled an offer that never traded](reduction-cancels-an-offer-that-never-traded.md)
- [A reduction ended an offer that a match then gave back](reduction-ends-an-offer-in-a-match.md)
- [A reduction was reported as a cancel](reduction-is-called-a-cancellation.md)
- [A reduction did not stop an order that was still taking](reduction-lets-order-trade-on.md)
- [A reduction waits for an order that its own client never sent](reduction-waits-for-an-unsent-order.md)
- [Refused edits kept their places](refused-edits-keep-their-places.md)
- [A refused switch for a client's own orders is sent with every later order](refused-own-switch-stays-in-the-client.md)
- [A revocation that was refused had ended an offer](refused-revocation-ends-an-offer.md)
- [A transfer that was refused was called paid](refused-transfer-is-called-paid.md)
- [New files could not be verified after a joining and handovers](renewed-file-cannot-be-told.md)
- [A repeat was called bad input, not sent, or another action](repeat-is-judged-by-the-present.md)
- [The repeat of an order that had traded was told `never_ran`](repeat-is-told-that-it-never-ran.md)
- [The repeat of an edited order was called another action](repeat-of-an-edited-order-is-called-another.md)
- [The repeat of a payment with `--save` looked failed](repeat-with-save-fails.md)
- [Repeats of large batches timed out](repeated-batches-time-out.md)
- [A repeated `edit` said that its answer was pruned](repeated-edit-is-called-pruned.md)
- [The repeat of an edit failed while one listed broker was down](repeated-edit-needs-every-broker.md)
- [A repeated read jammed all reads of one group at a broker](repeated-read-jams-a-brokers-questions.md)
- [A call that repeated another's URL at once got its private answer](repeated-url-gets-anothers-answer.md)
- [A replacement counted an offer that was only set aside as filled](replacement-counts-an-offer-set-aside.md)
- [A funded order was refused while a replacement waited for a fill](replacement-promise-counts-held-size-twice.md)
- [A chain of replacements across two markets stalled its group](replacements-across-markets-stall-their-group.md)
- [`--replaces` could drop the terms of an order that was not yet placed](replaces-an-order-on-its-way.md)
- [`--replaces` dropped the old order's fee](replaces-drops-the-fee.md)
- [The replay called late fills "unseen by their takers"](replay-misses-late-fills.md)
- [A request that is too new for its group holds up a mass cancel](request-too-new-for-its-group-holds-up-cancels.md)
- [Withdrawals went on to a leaked reserve key](reserve-key-cannot-be-replaced.md)
- [`resolve` said that a paid transfer had moved nothing](resolve-says-a-paid-transfer-moved-nothing.md)
- [`resolve` said that a paid transfer's repeat never ran](resolve-says-a-repeat-never-ran.md)
- [A member never saved a checkpoint that it passed after the others had restarted](restart-forgets-vote-on-a-checkpoint.md)
- [A group stopped for good when a seal was ordered again across a restart](restart-withholds-parts-of-a-repeated-seal.md)
- [A resting spare shuns its nearest mate](resting-spare-shuns-its-nearest-mate.md)
- [A resumed watch of a balance hides a fill in doubt](resumed-balance-hides-a-fill-in-doubt.md)
- [A resumed watch of orders skips a fill, and never ends a fok](resumed-watch-of-orders-skips-updates.md)
- [A liar and a retired key certify a wrong guess](retired-key-completes-a-wrong-guess.md)
- [After a relisting, the ledger called a repeat another action](retry-after-relisting-is-another-action.md)
- [An edit's retry said both "may have run" and "try again"](retry-both-may-have-run-and-is-safe.md)
- [A cancel of a retry from format 5 left the order open](retry-from-format-5-cancels-nothing.md)
- [`fetch_order` denied an order whose first try had run](retry-id-is-not-found.md)
- [A test took an order that claims again for a later one](retry-is-taken-for-a-later-order.md)
- [A late repeat of a retry is told that its first try may still run](retry-of-pending-loses-its-answer.md)
- [A retry's answer lacked its client id, fee and released size](retrys-answer-lacks-its-terms.md)
- [A member that returns by a checkpoint answers a revoked key](returning-member-serves-a-revoked-key.md)
- [A key that was revoked and granted again started afresh](revocation-forgets-the-key.md)
- [A key kept its owner from setting sessions' switches for good](revoked-key-keeps-the-room-for-switches.md)
- [A revoked key still bars its owner's program](revoked-key-still-bars-a-program.md)
- [A revoked key still ended its offer, and revocations piled up in a cut](revoked-key-still-ends-its-offer.md)
- [A revoked key's order outlasted a cancel-all](revoked-keys-order-outlasts-a-cancel-all.md)
- [A revoked key's early reduction ran later](revoked-keys-reduction-runs-later.md)
- [With no lease, the Rust client never sent a sealed cancel](rust-sealed-cancel-needs-a-lease.md)
- [With no lease, a stop in one market or a reduction was not sent](rust-stop-cannot-learn-its-market.md)
- [A sale at the end of a cut missed the price of an answered bid](sale-at-the-end-of-a-cut-misses-a-bid.md)
- [A sale was refused for a bid that had been cancelled](sale-is-refused-for-a-cancelled-bid.md)
- [A call at another broker got the owner's private answer](same-url-at-another-broker.md)
- [A bid that was saved in a cut waits at the healing, and is passed](saved-bid-waits-and-is-passed.md)
- [One member that dropped seals barred every taker of an honest broker](seal-dropper-bars-all-takers.md)
- [A sealed cancel by client id showed the hidden key](sealed-cancel-shows-key.md)
- [With `seal=True`, Python showed its broker its key](sealed-orders-broker-learns-its-key.md)
- [A sealed switch missed an asset that had joined](sealed-switch-misses-joined-asset.md)
- [A seat was handed to a peer that could not sign](seat-goes-to-a-copied-disk.md)
- [A seat was handed to a peer that had stopped](seat-is-handed-to-a-dead-peer.md)
- [A seat is handed to a peer of another format](seat-is-handed-to-another-format.md)
- [A key that joined a new asset lost the use of its seat](seated-key-joins-a-new-asset.md)
- [A broker with no seat lets one asset's outage stall other markets](seatless-broker-blames-its-peer.md)
- [A broker with no seat kept a session at a peer that was cut off](seatless-broker-keeps-a-session-at-a-bad-peer.md)
- [A seatless broker with a slow clock called a good pass bad](seatless-relay-goes-by-own-clock.md)
- [An edit of an unanswered edit ignored earlier fills](second-edit-ignores-fills.md)
- [Files from HTTP and Python lacked an added asset's charter](served-files-lack-a-charter.md)
- [Idle WebSocket sessions used up a member's files, or shut its HTTP API out](sessions-use-up-a-members-files.md)
- [A reader of whole commits counted shared trades twice](shares-counted-twice-in-commits.md)
- [One short disk beside a far member stopped new business](short-disk-beside-a-far-member.md)
- [An edit that was placed too small was answered as resting](short-edit-is-answered-as-resting.md)
- [One faulty member could have its group begin format 7 from the short export](short-export-is-taken.md)
- [A short group stops itself with a checkpoint](short-group-dies-of-its-checkpoint.md)
- [One silent group kept a short switch from firing in every market](short-switch-waits-for-every-market.md)
- [A beat that got shorter held a vote back](shorter-beat-holds-back-a-vote.md)
- [One silent broker kept Python from sending an expired key's cancel](silent-broker-bars-an-expired-keys-cancel.md)
- [A post-only offer that would have taken was closed as a self-trade](sim-post-only-closed-as-self-trade.md)
- [A client gave up on a sound group when some brokers could not reach it](sim-sound-group-looks-crowded.md)
- [The simulator spent one trade's proceeds twice](sim-spends-proceeds-twice.md)
- [One faulty member kept inputs waiting for 269 ms](sim-stall-of-269-ms.md)
- [The simulator takes an order that stopped for an offer that was cancelled](sim-takes-a-stopped-order-for-a-cancelled-one.md)
- [A price with a slipped digit passed if nothing faced it](slipped-digit-passes-an-empty-side.md)
- [History was fetched in small pages from a member that was only far away](slow-keeper-gives-small-pages.md)
- [A sweep that died on a slow network was given up with half its time left](slow-sweep-given-up-early.md)
- [Watches of orders and balances could not be resumed](some-watches-cannot-resume.md)
- [A spare that is many seconds behind was called ready](spare-far-behind-is-called-ready.md)
- [A spare that was behind fetched three copies of what it lacked](spare-fetches-three-copies.md)
- [Founders that split between two assets bar both](split-approvals-bar-both-assets.md)
- [A statement that a spreadsheet had saved failed to verify](spreadsheet-spoils-a-statement.md)
- [Staging an upgrade fills a small disk](staging-fills-a-short-disk.md)
- [A stop that outlasted a stall left out a new asset](stall-hides-a-new-asset-from-a-stop.md)
- [A stalled book held up a batch's order in another market](stalled-group-holds-a-batchs-sound-order.md)
- [A group that came back from a stall was sent all its requests again](stalled-group-is-sent-everything-again.md)
- [A statement named no signer for a cancel-all](statement-hides-who-cancelled-all.md)
- [A statement called an edited order "edit of ..."](statement-shows-an-edits-own-id.md)
- [A statement from a time left out half of a later trade](statement-since-skips-a-trade.md)
- [A statement verified with a changed memo or client id](statement-verifies-with-a-changed-reference.md)
- [A statement verified without its warning of fills in doubt](statement-verifies-without-its-doubt.md)
- [A true statement that was saved with semicolons does not verify](statement-with-semicolons-fails.md)
- [`status` calls a rebuilt group stopped while it trades](status-calls-a-rebuilt-group-stopped.md)
- [`status` calls a working group down](status-calls-a-working-group-down.md)
- [The test of steady sweeps fails now and then](steady-sweeps-fail-on-starved-cores.md)
- [A stop succeeded though its key had orders in an asset that it left out](stop-passes-over-a-revoked-key.md)
- [One trader's stops made a commit too large to serve](stops-make-a-commit-too-large.md)
- [A test of the store failed now and then](store-test-deletes-its-file-for-a-moment.md)
- [A stranger fills history in another's name](stranger-fills-history-in-anothers-name.md)
- [A stranger held up a cancel for 19 s, and bought the offer](stranger-holds-up-a-cancel.md)
- [A stranger's cancels fill a group's disks](strangers-cancels-fill-the-disks.md)
- [Strangers flush a retention by reads, waits and switches](strangers-flush-a-retention-three-more-ways.md)
- [A market's successor broke retries, cursors, streams and halts](successor-breaks-retries-cursors-and-halts.md)
- [A sweep on both sides of a market and a gtc waited for each other for two seconds](sweep-and-gtc-wait-for-each-other.md)
- [A sweep dated a trade after its bid had expired](sweep-dates-a-trade-after-an-expiry.md)
- [A sweep's locks still pass 10 s between distant sites](sweep-duel-outlasts-the-patience.md)
- [A sweep filled after a cancel by its client id had found none](sweep-fills-after-its-cancel-by-client-id.md)
- [A sweep was given up while it still had time to try again](sweep-given-up-in-its-last-pause.md)
- [A sweep for 5 was refused while the book showed 10](sweep-is-told-too-little-is-offered.md)
- [A sweep of one book took a later offer at its price](sweep-of-one-book-passes-an-older-offer.md)
- [A sweep passes an older offer at the same price](sweep-passes-an-older-offer-at-its-price.md)
- [A sweep paid 150 while lots stood at 101, and the audit passed it](sweep-pays-far-past-free-offers.md)
- [A switch of just 4.5 s could be a millisecond late](switch-of-4500-ms-is-late.md)
- [Switches that fired amid fills took gigabytes](switches-amid-fills-fill-memory.md)
- [A third revocation fails the stop of a key that was never granted](third-revocation-fails-every-stop.md)
- [Python's ticker stayed with a delisted market](ticker-stays-with-delisted-market.md)
- [Deleting an old folder of staged programs lost a quiet group's ledger](tidied-upgrade-folder-loses-the-ledger.md)
- [A transfer's client id ends with its key](transfer-id-ends-with-its-key.md)
- [A copy of a directory of format 5 started beside its twin](twin-check-skipped-at-the-upgrade.md)
- [A maker that moved both quotes at once lost its bid](two-edits-sent-together-lose-a-quote.md)
- [Two members that are rebuilt at new addresses never rejoin](two-moved-members-never-rejoin.md)
- [Founders that split between two numbers barred the symbol](two-numbers-for-one-symbol.md)
- [Two replacements drop the auditor](two-replacements-drop-the-auditor.md)
- [A proof of a cancel that never was said that history is not kept](uncancelled-order-called-pruned.md)
- [The systemd unit cannot start a peer that was set up by the manual](unit-cannot-find-the-genesis-file.md)
- [No test ran a peer under the example unit's limits](unit-limits-were-never-tried.md)
- [An unreadable `began-with` keeps a peer from starting](unreadable-began-with-stops-a-peer.md)
- [A call that sent nothing got another action's id](unsent-call-gets-another-actions-id.md)
- [An unsent order was called filled, if another with its client id differed only in its cost](unsent-order-of-another-cost-is-called-filled.md)
- [After the upgrade, a retry of a full-size replacement was called another action](upgrade-disowns-full-size-retry.md)
- [An upgrade lost halts and admissions, and cut newcomers off](upgrade-drops-listings-and-newcomers.md)
- [An import forgot that an offer gave way to its owner's order](upgrade-forgets-that-an-offer-gives-way.md)
- [A member that missed an upgrade said that it had lost data](upgrade-late-member-doubts-its-disk.md)
- [A member that missed the upgrade could not find mates that had moved](upgrade-latecomer-cannot-find-its-mates.md)
- [Brokers and clients sealed to locks that an upgrade had ended](upgrade-leaves-old-locks-in-use.md)
- [A stop just before the switch was lost](upgrade-loses-a-stop.md)
- [One bad bit in `identity` barred the upgrade for good](upgrade-mislabels-a-damaged-disk.md)
- [A config that the new program wrote barred the upgrade](upgrade-refuses-a-new-config.md)
- [Withdrawing an upgrade started it](upgrade-starts-when-withdrawn.md)
- [A key that "cannot transfer" emptied the account](user-trading-key-empties-account.md)
- [Small withdrawals reached the issuer with no payer](user-withdrawals-lose-their-payer.md)
- [`verify` ignored entries above a statement's header](verify-ignores-rows-above-the-header.md)
- [A power cut could leave recent history on one member](vote-comes-before-history-is-synced.md)
- [An order that had waited was both before and after another](waiter-is-both-before-and-after.md)
- [A peer that was process 1 ignored a stop while it waited](waiting-container-ignores-stop.md)
- [A waiting edit cost the bids of an outage their turn](waiting-edit-costs-saved-bids-their-turn.md)
- [An expired edit showed in a book, and a cancel missed an edit's old market](waiting-edit-is-missed-or-shown.md)
- [An ioc that had waited sold at 96, past a bid at 100](waiting-order-passes-a-later-sweeps-pick.md)
- [An order that waited in the line traded after its switch](waiting-order-trades-after-its-switch.md)
- [Waiting replacements slowed every commit](waiting-replacements-slow-every-commit.md)
- [Two waits for sweeps ended at the wrong time](waits-for-sweeps-had-wrong-ends.md)
- [A watch gave a sweep's leg as closed twice](watch-closes-a-sweeps-leg-twice.md)
- [A watch of trades held one back, or gave one from before its call](watch-holds-back-a-trade.md)
- [A watch showed an old order's fills going down](watch-of-old-order-goes-backwards.md)
- [A watch of orders fell ever further behind](watch-of-orders-falls-behind.md)
- [A watch sized an old order by its successor market's steps](watch-sizes-old-order-by-successors-steps.md)
- [A watched book began with an empty side](watched-book-begins-with-an-empty-side.md)
- [A watched book could be over 2.5 s behind, with no sign](watched-book-is-late-to-say-that-it-is-old.md)
- [CCXT's watched ticker kept old sums](watched-ticker-keeps-old-sums.md)
- [A watched ticker took an older trade for the last](watched-ticker-takes-an-older-trade.md)
- [A wiped member starts in a newer format than its group](wiped-member-jumps-a-format.md)
- [A wiped member gave a directory that was in use back to format 5](wiped-member-unlabels-a-live-disk.md)
- [Wiping each member lost history that was within the retention](wipes-lose-history-within-the-retention.md)
- [Wiping each keeper lost history that fitted only when packed](wipes-lose-packed-history.md)
- [An upgrade happens though it was withdrawn](withdrawal-is-not-heard.md)
- [A witness asset failed a granted key's calls over all assets](witness-fails-a-granted-keys-calls.md)
- [A member that was paused stayed unready for as long again](woken-member-stays-unready.md)
- [A spare that wakes is sent each block three times](woken-spare-gets-each-block-three-times.md)
