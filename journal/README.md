# Journal

Each entry records one design decision: the problem, what was tried, the numbers, and the wrong guesses. An entry describes the code as it was then. The [manual](../docs/README.md) describes it as it is.

- [The bugs](bugs/README.md) have a file each, and are listed by status.
- [The trials](trials/README.md) keep the code of designs that were not chosen.

Below, *superseded* means that a later entry replaced the design, and *not kept* that the entry's main trial is not in the program. Figures hold only for the commit that their entry names. [Performance](../docs/performance.md) has the present ones.

## Design, and earlier work

- 01 [Earlier work](01-earlier-work.md)
- 02 [What the network costs](02-what-the-network-costs.md)
- 110 [Three roles over two tables](110-three-roles.md)
- 1500 [The base of format 8](1500-the-base-of-format-8.md)
- 216 [One program, one set of rules](216-one-set-of-rules.md)
- 217 [Dependencies: pins, features and one TLS provider](217-dependencies.md)
- 148 [A program with no liar, and one TLS provider](148-a-program-with-no-liar.md)
- 190 [Splitting the replica](190-splitting-the-replica.md)
- 458 [What could still go before the release](458-what-could-still-go.md)
- 419 [The wrong answers of format 4](419-the-wrong-answers-of-format-4.md)

## The book and priority

- 940 [One book, with one keeper](940-one-book-with-one-keeper.md)
- 946 [The book's exact rules](946-the-books-exact-rules.md)
- 941 [A book whose calls are bounded](941-a-book-whose-calls-are-bounded.md)
- 942 [A stop that looks at no offer](942-a-stop-that-looks-at-no-offer.md)
- 943 [Who waits in the book](943-who-waits-in-the-book.md)
- 947 [What a keeper holds, and in what order it calls its books](947-what-a-keeper-holds.md)
- 948 [The fence, tried against a buyer](948-the-fence-and-a-buyer.md)
- 950 [Letting an edit that takes skip the fence](950-edits-that-skip-the-fence.md) *(not kept)*
- 954 [What a sender checks, and when it stops waiting](954-what-a-sender-checks.md)
- 955 [A stop names no offers](955-a-stop-names-no-offers.md)
- 956 [A late grant is dated at its pick](956-a-late-grant-is-dated-at-its-pick.md)
- 961 [One row for every order](961-one-row-for-every-order.md)
- 962 [The quote mark, and receipts before answers](962-the-quote-mark-and-early-receipts.md)
- 969 [Judging the one book](969-judging-the-one-book.md)
- 975 [The one book's first runs on real peers](975-the-one-books-first-runs.md)
- 976 [A bid that meets its owner's ask](976-a-bid-that-meets-its-own-ask.md) *(partly superseded by [1010](1010-a-self-trade-is-a-cancel.md))*
- 977 [Mending the one book](977-mending-the-one-book.md)
- 980 [What the one book still lacks](980-what-the-one-book-still-lacks.md)
- 1000 [Making the one book the only matching](1000-one-matching.md)
- 1010 [A self-trade is a cancel](1010-a-self-trade-is-a-cancel.md)
- 1012 [Hidden lots, crosses, and a commit's shares](1012-hidden-lots-and-crosses.md)
- 1033 [An offer that closes on a late word](1033-an-offer-that-closes-on-a-late-word.md)
- 1200 [One rule for crosses](1200-one-rule-for-crosses.md)
- 1202 [A sale that runs ahead of saved bids](1202-a-sale-ahead-of-saved-bids.md)
- 1220 [The one book's gate, its upgrade, and the old bugs of priority](1220-the-one-books-gate.md)
- 1400 [Waiting for a holder](1400-waiting-for-a-holder.md)
- 1401 [An overload in the ledger's own rig](1401-an-overload-in-the-ledger.md)
- 1402 [The book's last gate](1402-the-books-last-gate.md)
- 730 [Who may end an own offer](730-who-may-end-an-own-offer.md)
- 1510 [One line for each book](1510-one-line-for-each-book.md)
- 1511 [A self-trade ends the newer order](1511-a-self-trade-ends-the-newer-order.md)
- 1720 [Turns through an outage](1720-turns-through-an-outage.md)
- 1721 [Later fills fail too](1721-later-fills-fail-too.md)
- 1900 [No sweep passes an older offer](1900-no-sweep-passes.md)
- 1901 [No turn ahead of a trade](1901-no-turn-ahead-of-a-trade.md)
- 1902 [Claims follow the keeper's fills](1902-claims-follow-the-keepers-fills.md)

## Orders, edits, cancels and switches

- 37 [Running each action once, with no nonces](37-exactly-once.md)
- 95 [Stop means stop](95-stop-means-stop.md) *(partly superseded by [155](155-stops-by-height.md))*
- 96 [Withdrawing before closing](96-withdrawing-before-closing.md)
- 97 [Replacements, client ids and whole answers](97-whole-answers.md)
- 155 [Stops go by heights, and by no clock](155-stops-by-height.md) *(partly superseded by [230](230-citations-in-place-of-clocks.md))*
- 235 [A stop lists its fills, and gives none up](235-a-stop-lists-its-fills.md)
- 245 [Hold an offer's end, not the action](245-hold-the-end-not-the-action.md)
- 246 [A replacement is placed once its old offer's fills have ended](246-a-replacement-counts-what-traded.md) *(partly superseded by [1011](1011-an-edit-counts-what-has-traded.md))*
- 249 [Ask before calling an offer cancelled](249-ask-before-calling-an-offer-cancelled.md)
- 388 [Reducing an order](388-reducing-an-order.md)
- 416 [An edit that keeps its size](416-an-edit-that-keeps-its-size.md)
- 620 [Ends that come before their order](620-ends-that-come-before-their-order.md)
- 949 [One escrow for an offer and its replacement](949-one-escrow-for-two-orders.md)
- 1011 [An edit counts what has traded](1011-an-edit-counts-what-has-traded.md)
- 136 [A delay for cancels](136-a-delay-for-cancels.md) *(partly superseded by [245](245-hold-the-end-not-the-action.md) and [282](282-fences.md))*
- 200 [Cancels wait for claims](200-cancels-wait-for-claims.md) *(partly superseded by [245](245-hold-the-end-not-the-action.md))*
- 282 [A fence in place of the delay for cancels](282-fences.md) *(partly superseded by [600](600-every-market-is-fenced.md))*
- 600 [Every market is fenced](600-every-market-is-fenced.md)
- 530 [A switch for one session](530-a-switch-for-one-session.md)
- 531 [When a session's switch fires](531-when-a-sessions-switch-fires.md)
- 621 [A switch, and the orders around its time](621-a-switch-and-the-orders-around-its-time.md)
- 731 [A switch counts from its date](731-a-switch-counts-from-its-date.md)
- 1700 [A switch is ahead of all that was escrowed after its time](1700-a-switch-is-ahead-of-later-orders.md)
- 1701 [A veto for an edit that waits](1701-a-veto-for-a-waiting-edit.md)
- 1920 [A reduction that waits in a cut](1920-a-reduction-that-waits-in-a-cut.md)
- 1921 [An ask's last moment](1921-an-asks-last-moment.md)
- 1940 [The ledger lowers a last sale's fee](1940-the-ledger-lowers-a-last-fee.md)
- 2040 [A count has two parts](2040-a-count-has-two-parts.md)

## Client ids, retries and citations

- 161 [Client ids that last](161-client-ids-that-last.md)
- 358 [Client ids at the peak](358-client-ids-at-the-peak.md)
- 231 [An id covers its action](231-an-id-covers-its-action.md)
- 232 [What a barred try is told](232-what-a-barred-try-is-told.md)
- 732 [Sparing a try that a refusal has barred](732-sparing-a-barred-try.md) *(not kept)*
- 910 [Client ids that look alike](910-ids-that-look-alike.md)
- 912 [Cancelling by client id](912-cancelling-by-client-id.md)
- 540 [Taking an order back by its name](540-taking-an-order-back-by-its-name.md)
- 230 [Citations in place of signers' clocks](230-citations-in-place-of-clocks.md)
- 233 [A cold client's citation](233-a-cold-clients-citation.md)
- 911 [A citation has a mark of its header](911-a-citation-has-a-mark.md)
- 1040 [Checking an old citation](1040-checking-an-old-citation.md)
- 1565 [What a try that never ran proves](1565-what-a-try-that-never-ran-proves.md)
- 1566 [One rule for brokers that are reached by URL](1566-one-rule-for-brokers-by-url.md)
- 1630 [No client lowers a fee unasked](1630-no-client-lowers-a-fee-unasked.md)
- 1800 [What counts as an earlier try](1800-what-counts-as-an-earlier-try.md)
- 1941 [A cancel by a client id that two orders may have](1941-a-cancel-by-a-name-that-two-may-have.md)

## Sweeps and races

- 32 [Sweeps settle in pairs, on signed pledges](32-sweeps-settle-in-pairs.md)
- 130 [Sweeps as a star](130-sweeps-as-a-star.md)
- 131 [Rivals meet at home, and only harm is charged](131-rivals-meet-at-home.md)
- 36 [Who must die, and who pays for a failed sweep](36-wait-die.md)
- 405 [A debt bars a trader only from contested offers](405-a-debt-bars-only-contested-offers.md)
- 406 [The oldest rival gets an attempt to itself](406-the-oldest-rival-gets-an-attempt-to-itself.md)
- 407 [What sweeps still cost](407-what-sweeps-still-cost.md)
- 944 [Sweeps on one book](944-sweeps-on-one-book.md)
- 945 [Picks that come ahead of their Open](945-picks-ahead-of-their-open.md)
- 35 [Racers queue; they do not retry](35-queue-or-retry.md) *(partly superseded by [940](940-one-book-with-one-keeper.md))*
- 132 [A race's losers need not wait](132-losers-need-not-wait.md) *(superseded by [940](940-one-book-with-one-keeper.md))*
- 65 [Racers when a member fails](65-racers-when-a-member-fails.md)
- 58 [Refusing stale claims early](58-refusing-stale-claims-early.md)
- 157 [A stale claim under seal](157-stale-claims-under-seal.md)
- 56 [Stale claims and stale views](56-stale-claims-and-stale-views.md)

## The ledger's state and limits

- 39 [The ledger's tables, and what they cost](39-the-ledgers-tables.md)
- 98 [A commit's budget](98-a-commits-budget.md)
- 99 [Bonds for room](99-bonds-for-room.md)
- 151 [One state for each action, and one list of what waits](151-one-state-and-one-list.md)
- 163 [Dust](163-dust.md)
- 257 [Dust and its payers](257-dust-and-its-payers.md)
- 520 [Piles: work that grows with what waits](520-piles.md)
- 115 [Seeing one's own fill](115-seeing-ones-own-fill.md)
- 236 [A time in the terms, and a watermark for polls](236-a-time-in-the-terms.md)
- 389 [Candles in the ledger](389-candles-in-the-ledger.md)
- 395 [A memo, and balances that prove themselves whole](395-memos-and-exports.md)
- 162 [Records that pass](162-records-that-pass.md)
- 239 [Counts that nobody can thin](239-counts-that-nobody-can-thin.md)

## Streams, fills and the panel

- 30 [Streams that live in the ledger](30-streams-in-the-ledger.md)
- 57 [Holes in streams](57-holes-in-streams.md)
- 284 [One rule for a stream's backup senders](284-one-backup-rule.md)
- 521 [A queue for other groups' messages, not kept](521-a-queue-for-streams.md)
- 33 [A certificate in two commits: modelled, not built](33-two-commits-for-a-fill.md)
- 34 [Model-checking the real state machine](34-the-model-check.md)
- 31 [The panel, and where it departs from the first design](31-the-panel.md) *(partly superseded by [145](145-every-group-on-the-panel.md) and [300](300-appeals-by-marks.md))*
- 145 [Every group on the panel](145-every-group-on-the-panel.md)
- 300 [Appeals by marks](300-appeals-by-marks.md)
- 775 [A group books room on the panel](775-booking-room-on-the-panel.md)
- 301 [An order that meets its owner's offer takes three commits](301-own-offers-in-the-mark.md)
- 302 [A group is back in reach at its first answer](302-back-in-reach.md)
- 346 [A fill's terms are fixed in its second commit](346-no-choice-in-the-third-commit.md) *(not kept)*
- 1530 [A slow group is not out of reach](1530-slow-is-not-out-of-reach.md)
- 1531 [An appeal waits for a slow partner](1531-appeals-wait-for-the-slow.md)
- 1532 [The timeouts that call a peer or group absent, slow or late](1532-timeouts-that-blame-others.md)

## Ordering in a group

- 20 [Commit in two message delays](20-commit-in-two-delays.md)
- 21 [Pacing, and a fourth member that rests](21-pacing-and-the-spare.md)
- 22 [Late members](22-late-members.md)
- 25 [Who checks traders' signatures](25-who-checks-signatures.md)
- 27 [A flat stall limit](27-a-flat-stall-limit.md)
- 191 [Empty rounds and the second thread](191-empty-rounds-and-the-second-thread.md)
- 271 [One sync for a wave](271-one-sync-for-a-wave.md)
- 272 [The rounds after a fault](272-the-rounds-after-a-fault.md)
- 353 [The rounds after a fault, again](353-the-rounds-after-a-fault-again.md)
- 123 [The moment of failure, after the sound path got quicker](123-the-moment-of-failure.md)
- 281 [Words: the receiving group gathers the certificate](281-words.md)
- 283 [Inputs in every round of a spread group](283-inputs-in-every-round.md) *(not kept)*
- 640 [No guesses](640-no-guesses.md)
- 122 [Signing the header with the vote](122-signing-with-the-vote.md) *(superseded by [640](640-no-guesses.md))*
- 250 [No guessed signatures, and one set of rules in the replica](250-no-guessed-signatures.md) *(partly superseded by [640](640-no-guesses.md))*
- 273 [Carried requests and guessed headers: not built](273-carried-requests.md)
- 350 [Signing with the vote again, with one ledger](350-signing-with-the-vote-again.md) *(superseded by [640](640-no-guesses.md))*
- 116 [Countersigning](116-countersigning.md) *(superseded by [156](156-countersigning-removed.md))*
- 156 [Countersigning is removed](156-countersigning-removed.md)
- 1060 [Where a round goes](1060-where-a-round-goes.md)
- 1061 [Vote first](1061-vote-first.md)
- 1062 [Certificates wait for their words](1062-certificates-wait-for-words.md)
- 1063 [Previews](1063-previews.md) *(not kept)*
- 1064 [A slow member](1064-a-slow-member.md) *(superseded by [1270](1270-the-spare-stands-in.md))*
- 1270 [The spare stands in](1270-the-spare-stands-in.md)
- 1294 [A resting spare's turns](1294-a-resting-spares-turns.md)
- 1310 [The argument for veils](1310-the-argument-for-veils.md) *(not kept)*
- 1311 [Guesses on a copy of the ledger](1311-guesses-on-a-copy.md) *(not kept)*
- 1312 [The wait for rounds](1312-the-wait-for-rounds.md) *(not kept)*
- 532 [One copy for a spare that is behind](532-one-copy-for-a-spare-that-is-behind.md)
- 1642 [Less work for a busy group's spare and slow member: tried, and not kept](1642-a-busy-groups-spare.md)

## Clocks

- 23 [Group time](23-group-time.md)
- 120 [Clock errors that cannot be undone](120-clocks-that-cannot-be-undone.md)

## Sealed orders

- 135 [Sealed orders](135-sealed-orders.md)
- 194 [Two faults that sealing by default showed](194-two-faults-that-default-seals-showed.md)
- 201 [One signature for a seal](201-one-signature-for-a-seal.md)
- 270 [Parts go with the vote, under masks](270-masked-parts.md)
- 422 [The first seconds of a lie](422-the-first-seconds-of-a-lie.md)
- 1050 [What a new sealer costs](1050-what-a-new-sealer-costs.md)
- 1051 [Known sealers](1051-known-sealers.md)
- 1052 [Seals in a block](1052-seals-in-a-block.md)
- 1053 [Checks when the block calls for them, and sealers met ahead](1053-checks-when-the-block-calls.md)

## Recovery, disks and history

- 24 [Recovery](24-recovery.md)
- 26 [Never signing twice](26-never-signing-twice.md)
- 28 [Restart time](28-restart-time.md)
- 29 [Two copies of one disk](29-two-copies-of-one-disk.md)
- 747 [Announcing each vote](747-announcing-each-vote.md) *(not kept)*
- 745 [Three votes for a checkpoint](745-three-votes-for-a-checkpoint.md)
- 06 [Checkpoints that do not show in the tail](06-gentle-checkpoints.md)
- 41 [The log](41-the-log.md)
- 42 [History and checkpoints on disk](42-history-on-disk.md)
- 105 [Torn pages and copied disks](105-torn-pages-and-copied-disks.md)
- 106 [Repairing history](106-repairing-history.md)
- 107 [Slow and full disks](107-slow-and-full-disks.md)
- 108 [Coming back](108-coming-back.md)
- 185 [Packing the log](185-packing-the-log.md)
- 186 [A mark for the log](186-a-mark-for-the-log.md)
- 252 [Every header is kept for good](252-the-chronicle.md)
- 380 [Packing history](380-packing-history.md)
- 381 [A month's files](381-a-months-files.md)
- 382 [Fetching history by stripes](382-fetching-by-stripes.md)
- 425 [Packing waits for a calm time](425-packing-waits-for-calm.md)
- 510 [Ready by denials](510-ready-by-denials.md)
- 83 [An index for disputes](83-an-index-for-disputes.md)
- 1591 [Who remembers what a seat kept](1591-who-remembers-what-a-seat-kept.md)
- 1620 [A least age for history](1620-a-least-age-for-history.md)
- 1760 [Coming back under load](1760-coming-back-under-load.md)
- 1761 [Behind, by time](1761-behind-by-time.md)
- 2000 [A file that has not been measured](2000-a-file-that-has-not-been-measured.md)

## Members, keys and leases

- 100 [What retired keys can sign](100-what-retired-keys-can-sign.md)
- 101 [Approvals that can be withdrawn](101-approvals-that-can-be-withdrawn.md)
- 180 [Files that outlast their signers](180-files-that-outlast-their-signers.md)
- 181 [A client that hears one group](181-a-client-that-hears-one-group.md) *(partly superseded by [251](251-a-lease-on-the-roster.md))*
- 251 [A lease on the roster](251-a-lease-on-the-roster.md)
- 253 [A lease for ledgers](253-a-lease-for-ledgers.md)
- 420 [Orders wait for the lease outside the ledger](420-orders-wait-for-the-lease.md)
- 421 [A second handover that the others have not heard of](421-a-second-unheard-handover.md)
- 570 [With no lease, a cancel is aimed by what cannot be believed](570-aiming-a-cancel-with-no-lease.md)
- 746 [What a peer must learn at its start](746-what-a-peer-must-learn-at-its-start.md)
- 255 [Rights for keys](255-rights-for-keys.md)
- 550 [What a revocation bars once its key is granted again](550-what-a-revocation-bars.md)
- 571 [What a key with no right is told](571-what-a-key-with-no-right-is-told.md)
- 1240 [Renouncing, changing and recovering keys](1240-changing-an-accounts-key.md) *(not kept)*
- 1241 [What changes of keys cost, and what a tester found](1241-what-changes-of-keys-cost-and-broke.md) *(not kept)*
- 1431 [Why changes of keys are not in format 7](1431-why-keys-are-not-in-format-7.md)
- 1551 [What a revoked key leaves](1551-what-a-revoked-key-leaves.md)

## Privacy

- 165 [Private accounts that cost an order nothing](165-private-accounts.md)
- 237 [A salt in the terms](237-a-salt-in-the-terms.md)
- 256 [A pass for one call, and passes that can be withdrawn](256-a-pass-for-one-call.md)
- 580 [A current ledger for the gate](580-a-current-ledger-for-the-gate.md)
- 722 [History that was once public](722-history-that-was-once-public.md)
- 1590 [Past the gateway](1590-past-the-gateway.md)
- 1592 [Tags for owners](1592-tags-for-owners.md)

## Founding, listing and operating

- 44 [Founding a network](44-founding-a-network.md)
- 320 [A market's id is its terms](320-a-markets-id-is-its-terms.md)
- 321 [Groups join by the founders' streams](321-groups-join-by-streams.md)
- 393 [A call over all assets knows them all, or says that it does not](393-calls-over-all-assets.md)
- 394 [A name outlives its market](394-a-name-outlives-its-market.md)
- 591 [Giving up a group number](591-giving-up-a-group-number.md)
- 187 [A status that tries the network](187-a-status-that-tries.md)
- 402 [Watching a network](402-watching-a-network.md)
- 325 [A broker with no seat](325-a-broker-with-no-seat.md)
- 1552 [Founding three groups](1552-founding-three-groups.md)

## Upgrades

- 900 [One hop from any release](900-one-hop.md)
- 901 [A panel that outlasts formats](901-a-panel-that-outlasts-formats.md)
- 902 [History beside older brokers](902-history-beside-older-brokers.md)
- 957 [No book outlives an upgrade](957-no-book-outlives-an-upgrade.md)
- 220 [Rows between programs](220-rows-between-programs.md) *(partly superseded by [900](900-one-hop.md))*
- 221 [Fills that cross an upgrade](221-fills-that-cross-an-upgrade.md) *(partly superseded by [901](901-a-panel-that-outlasts-formats.md))*
- 500 [One wire for formats 5 and 6](500-one-wire-for-two-formats.md)
- 238 [How stored records gained fields](238-old-bytes-stay.md)
- 102 [Refusing an old program](102-refusing-an-old-program.md)
- 64 [Changing the ledger's rules under old logs](64-changing-the-ledgers-rules.md) *(superseded by [216](216-one-set-of-rules.md))*
- 121 [Rules with versions](121-rules-with-versions.md) *(superseded by [216](216-one-set-of-rules.md))*
- 150 [Freezing the old rules](150-freezing-the-old-rules.md) *(superseded by [216](216-one-set-of-rules.md))*
- 1471 [Release 0.7.0, installed as a user would](1471-the-release-as-installed.md)
- 1821 [The pause of an upgrade from format 7](1821-the-pause-from-format-7.md)

## Routes, links and failing over

- 04 [How requests and records travel between groups](04-routes-between-groups.md)
- 05 [Failing over without mistaking slowness for a fault](05-failing-over.md)
- 14 [Failing over when a fill takes 17 ms](14-failing-over-on-a-quick-network.md)
- 15 [Copies on a starved machine, and timeouts that add up](15-copies-and-timeouts-that-add-up.md)
- 16 [What a paused member of the hot group costs](16-a-paused-hot-member.md)
- 40 [Links between peers](40-links.md)
- 48 [Long links](48-long-links.md)
- 333 [Acknowledgements on frames](333-acknowledgements-on-frames.md)
- 351 [Fewer frames between sites](351-fewer-frames-between-sites.md)
- 352 [Sites at uneven distances, and seats in any order](352-uneven-sites.md)
- 354 [TCP between sites](354-tcp-between-sites.md)
- 365 [A start of 1,000 peers](365-a-start-of-1000-peers.md)
- 1080 [Links that lose packets](1080-links-that-lose-packets.md)
- 1112 [The second copy waits](1112-the-second-copy-waits.md) *(not kept)*
- 1292 [Orders ride with words](1292-orders-ride-with-words.md) *(not kept)*
- 1740 [1740. A link chooses between TCP and its courier](1740-a-link-chooses-its-way.md)
- 1641 [Certificates only when words have failed: tried, and not kept](1641-certificates-on-demand.md)

## Pacing

- 08 [Free-running or paced rounds](08-the-beat.md)
- 112 [Pacing is a flat trade](112-pacing-is-a-flat-trade.md)
- 274 [The beat stays as it is](274-the-beat-stays.md)
- 280 [No waits on a fill's path](280-no-waits-on-a-fills-path.md)
- 355 [A shorter beat for quiet groups](355-a-shorter-beat.md)
- 368 [Orders share frames when the network is congested](368-orders-share-frames.md)

## Overload and floods

- 13 [What a flooder costs](13-floods.md)
- 55 [Fair shares](55-fair-shares.md)
- 147 [Overload: a limit on the wait is not enough](147-overload.md) *(superseded by [372](372-a-window-that-answers-earn.md))*
- 215 [Overload: limiting the work under way, and why it was taken out](215-one-overload-rule.md) *(superseded by [372](372-a-window-that-answers-earn.md))*
- 310 [A window before signing](310-a-window-before-signing.md) *(partly superseded by [372](372-a-window-that-answers-earn.md))*
- 372 [A window that answers earn](372-a-window-that-answers-earn.md) *(partly superseded by [1251](1251-a-valve.md))*
- 373 [Who sends again, and a refusal that is certain](373-who-sends-again.md)
- 410 [Barring every order that is turned away](410-barring-every-order.md)
- 1420 [A bar that asks about its client id](1420-a-bar-that-asks.md)
- 1421 [One class for an input](1421-one-class-for-an-input.md)
- 680 [What is left of an overload](680-what-is-left-of-an-overload.md)
- 860 [Fewer repeats on starved hosts](860-fewer-repeats-on-starved-hosts.md)
- 1250 [Streams waited behind new orders](1250-room-for-streams.md)
- 1251 [A valve](1251-a-valve.md)
- 1411 [Longer beats under strain](1411-longer-beats-under-strain.md)
- 1780 [A valve that is driven by load](1780-a-valve-driven-by-load.md)
- 1820 [What a flood may cost](1820-what-a-flood-may-cost.md)
- 1840 [Every timeout that calls somebody absent, and what it starts](1840-every-timeout-and-what-it-starts.md)
- 1870 [After a stall of the hub](1870-after-a-stall-of-the-hub.md)
- 1961 [What no rule can keep from a flood](1961-what-no-rule-can-keep.md)
- 1980 [A late group orders each copy once](1980-a-late-group-orders-each-copy-once.md)
- 1981 [The tests of overload on many seeds](1981-the-tests-of-overload-on-many-seeds.md)

## Processor time and memory

- 03 [The signature library](03-signature-library.md)
- 07 [Where the processor's time goes](07-where-the-cpu-goes.md)
- 09 [The hot group](09-the-hot-group.md)
- 17 [The first touch of memory](17-first-touch-of-memory.md)
- 19 [The ledger's cache misses, and hashing in lanes](19-the-ledgers-cache-misses.md)
- 43 [The allocator and page faults](43-memory.md)
- 49 [Where the memory is](49-where-the-memory-is.md)
- 111 [Where a taker's wait goes](111-where-the-wait-goes.md)
- 152 [Counting the ledger's instructions](152-counting-the-ledgers-instructions.md)
- 192 [The account, on slow machines](192-the-account-on-slow-machines.md)
- 193 [Small gains, each by itself](193-small-gains-each-by-itself.md)
- 210 [Cycles outside the ledger and the signatures](210-outside-the-ledger.md)
- 330 [What a round, a frame and an action cost](330-what-a-round-a-frame-and-an-action-cost.md)
- 331 [Our own arithmetic and allocator](331-our-own-arithmetic-and-allocator.md) *(not kept)*
- 332 [Spare cores for the hottest member](332-spare-cores.md)
- 357 [The hot ledger's cache misses](357-the-hot-ledgers-misses.md)
- 359 [A hot member's memory](359-a-hot-members-memory.md)
- 364 [All of a quiet peer's time](364-a-quiet-peers-time.md)
- 366 [One batch of checks for a wave](366-one-batch-of-checks-for-a-wave.md)
- 367 [A hub's turn](367-a-hubs-turn.md)
- 369 [Batches of signatures without AVX-512](369-batches-without-avx-512.md)
- 379 [The step in the tail](379-the-step-in-the-tail.md)
- 426 [A release build that is guided by counts](426-a-guided-build.md)
- 427 [What a hub's host waits for](427-what-a-hubs-host-waits-for.md) *(not kept)*
- 462 [Forks of a large book](462-forks-of-a-large-book.md)
- 1110 [What the hub pays for](1110-what-the-hub-pays-for.md)
- 1111 [The hub's cache misses, and its salts](1111-misses-and-salts.md)
- 1290 [What a hub's machine pays for](1290-a-hubs-machine.md)
- 1291 [Huge pages, the allocator and the guided build](1291-huge-pages-and-guided-builds.md)
- 1293 [What grows in a long run](1293-what-grows.md)

## Loads and measured runs

- 10 [Generating load that is honest and cheap](10-generated-load.md)
- 11 [Replaying on many machines](11-replaying-on-many-machines.md)
- 930 [The standard load](930-the-standard-load.md)
- 12 [Contests on a starved machine](12-contests-on-a-starved-machine.md)
- 00 [The baseline](00-baseline.md)
- 113 [Figures of the first release](113-figures-of-the-first-release.md)
- 18 [Toward ten times the load](18-ten-times-the-load.md)
- 114 [Figures of `b46d470`, on one large machine](114-figures-of-format-2.md)
- 401 [Format 3's figures at the peak](401-figures-of-format-3.md)
- 219 [What the right answers cost](219-what-the-right-answers-cost.md)
- 400 [Format 5 on forty machines](400-format-5-on-forty-machines.md)
- 460 [The release on forty machines](460-the-release-on-forty-machines.md)
- 590 [What format 6's fixes cost](590-what-format-6s-fixes-cost.md)
- [The baseline for format 7](baseline-7.md)
- 1100 [Forty machines on the standard load](1100-forty-machines-on-the-standard-load.md)
- 1352 [Forty machines under strain](1352-forty-machines-under-strain.md)
- 1480 [The scenes, on format 7](1480-the-scenes.md)
- 1490 [Format 7 on forty machines](1490-the-release-on-forty-machines.md)
- 1491 [The figures of format 5](1491-the-figures-of-format-5.md)
- 1610 [Figures that left the manual](1610-figures-that-left-the-manual.md)
- 1501 [What format 8's first fixes cost](1501-what-format-8s-first-fixes-cost.md)
- 1640 [Format 8 on forty machines](1640-format-8-on-forty-machines.md)
- 1871 [Format 8 on forty machines again](1871-format-8-on-forty-machines-again.md)

## Clients, and what they verify

- 45 [When a client sends a second copy](45-client-failover.md)
- 46 [What a client believes](46-what-a-client-believes.md)
- 47 [A statement that proves itself](47-statements.md)
- 80 [Facts, not signatures](80-facts-not-signatures.md)
- 81 [Trade ids and fees from old records](81-trade-ids-and-fees-from-old-records.md)
- 82 [A checksum in the capitals](82-a-checksum-in-the-capitals.md)
- 85 [A stream's own deadline](85-a-streams-own-deadline.md)
- 146 [Telling a trader that its group is cut off](146-telling-a-cut-off-trader.md)
- 160 [Following an order past an overload](160-following-an-order-past-an-overload.md)
- 164 [Own offers in a match, and a maker's view of a sweep](164-own-offers-and-whole-sweeps.md)
- 175 [A size that can be written back](175-a-size-that-can-be-written-back.md)
- 176 [One time for a trade](176-one-time-for-a-trade.md) *(superseded by [236](236-a-time-in-the-terms.md))*
- 178 [A forgery taken for pruning](178-a-forgery-taken-for-pruning.md)
- 660 [Files that stand alone](660-files-that-stand-alone.md)
- 390 [Every call, timed](390-every-call-timed.md)
- 63 [The slowest call](63-the-slowest-call.md)
- 1550 [One way to write an account](1550-one-way-to-write-an-account.md)
- 1600 [Where a read names its fills in doubt](1600-where-a-read-names-its-doubts.md)
- 1801 [An old order, by its own records](1801-an-old-order-by-its-own-records.md)

## Python and CCXT

- 62 [A second client](62-a-second-client.md) *(partly superseded by [386](386-binding-the-crates.md))*
- 386 [Python binds the Rust crates](386-binding-the-crates.md)
- 387 [Merging Python's calls](387-merging-pythons-calls.md)
- 455 [What a Python call costs](455-what-a-python-call-costs.md)
- 90 [A stream that owes us the head](90-a-stream-that-owes-us-the-head.md)
- 91 [Fees in a stream of trades](91-fees-in-a-stream-of-trades.md)
- 92 [What a broker can cost the Python client](92-what-a-broker-can-cost-python.md)
- 179 [A cause within ten seconds, in Python](179-a-cause-within-ten-seconds.md)
- 93 [CCXT over the verifying client](93-ccxt-over-the-verifying-client.md)
- 177 [CCXT's settings at each call](177-settings-at-each-call.md)
- 541 [What Freqtrade takes for granted](541-what-freqtrade-takes-for-granted.md)
- 2080 [The deleted Python tests, read again](2080-the-deleted-python-tests.md)

## HTTP, JavaScript and the trading page

- 60 [An HTTP API that needs no trust](60-an-api-that-needs-no-trust.md)
- 61 [Keeping readers away from orders](61-keeping-readers-away-from-orders.md)
- 86 [Totals for a huge order](86-totals-for-a-huge-order.md)
- 87 [The front door](87-the-front-door.md)
- 183 [A page that can be reloaded](183-a-page-that-can-be-reloaded.md) *(partly superseded by [1090](1090-one-core-for-the-page.md))*
- 262 [Who serves the trading page](262-who-serves-the-trading-page.md)
- 263 [The page's ciphers](263-the-pages-ciphers.md) *(superseded by [1090](1090-one-core-for-the-page.md))*
- 1090 [How the page's core reaches a user with no WebAssembly toolchain](1090-one-core-for-the-page.md)
- 1330 [Python on the calls' core](1330-python-on-the-core.md)
- 1331 [The Python tests that went with its own client](1331-pythons-deleted-tests.md)
- 1332 [Hearing out the other URLs](1332-hearing-out-the-other-urls.md)
- 1430 [A broker that is down is heard out](1430-a-broker-that-is-down-is-heard-out.md)
- 1432 [Python's rate of iocs](1432-pythons-rate-of-iocs.md)
- 1091 [Brokers by URL, and a key that lies elsewhere](1091-brokers-by-url.md)
- 1092 [The client's speed in WebAssembly](1092-speed-in-webassembly.md)
- 1580 [The page keeps one outbox](1580-the-pages-outbox.md)
- 1581 [What a typed price is compared with](1581-what-a-price-is-compared-with.md)
- 1582 [The last sale pays a lower fee](1582-the-last-sale-pays-less.md)

## The FIX gateway

- 94 [A FIX gateway that can be killed](94-a-fix-gateway-that-can-be-killed.md) *(partly superseded by [170](170-an-engine-for-the-fix-session.md))*
- 170 [An engine for the FIX session](170-an-engine-for-the-fix-session.md)
- 171 [FIX requests in turn](171-fix-requests-in-turn.md)
- 172 [A stream through the spare](172-a-stream-through-the-spare.md)
- 260 [A gateway that ends](260-a-gateway-that-ends.md) *(partly superseded by [530](530-a-switch-for-one-session.md))*
- 261 [A reset sends unread reports again](261-a-reset-sends-unread-reports-again.md)
- 700 [One symbol for two markets](700-one-symbol-for-two-markets.md)
- 830 [A FIX change that leaves nothing on the book](830-a-change-that-leaves-nothing.md)

## The audit, the simulator and the tests

- 50 [An auditor with its own ledger](50-an-auditor-with-its-own-ledger.md)
- 968 [The audit replays each book](968-the-audit-replays-each-book.md)
- 51 [Many small seeds](51-many-small-seeds.md)
- 52 [Planted bugs](52-planted-bugs.md)
- 53 [An hour away](53-an-hour-away.md)
- 54 [Fuzzing behind the signatures](54-fuzzing-behind-the-signatures.md)
- 182 [A test that tells lies](182-a-test-that-tells-lies.md)
- 218 [Test suites side by side](218-suites-side-by-side.md)
- 450 [Trying a release as its users would](450-trying-a-release.md)
- 463 [The last seeds](463-the-last-seeds.md)
- 561 [A judge that skips no race](561-a-judge-that-skips-no-race.md)
- 592 [Finding tests that race](592-finding-tests-that-race.md)
- 681 [The simulator excuses a group only during its outage](681-the-simulator-excuses-only-outages.md)
- 701 [A network that has lived](701-a-network-that-has-lived.md)
- 1001 [What became of the old matching's tests](1001-the-tests-of-the-old-matching.md)
- 1031 [The suites on real peers, on the one book](1031-the-suites-on-real-peers.md)
- 1350 [Two tests that depended on luck](1350-two-tests-that-depended-on-luck.md)
- 1842 [Tests that failed only under load](1842-tests-that-failed-under-load.md)
- 1960 [The checks that were put back](1960-the-checks-that-were-put-back.md)

## The outside checker, and testers' runs

- 70 [A check from outside](70-a-check-from-outside.md)
- 71 [Checking early refusals, shelters and rare races](71-checking-refusals-and-rare-races.md)
- 72 [Checking priority, rival sweeps and restarts](72-priority-rivals-and-restarts.md)
- 73 [The last check](73-the-last-check.md)
- 140 [A checker that acts at once, and changes members](140-a-checker-that-acts-at-once.md)
- 141 [Runs from outside](141-runs-from-outside.md)
- 195 [The outside check of format 3](195-the-outside-check-of-format-3.md)
- 441 [Runs of the checks](441-runs-of-the-checks.md)
- 461 [The outside check of format 5](461-the-outside-check-of-format-5.md)
- 790 [The checks excuse less](790-the-checks-excuse-less.md)
- 1030 [Checking the one book from outside](1030-checking-the-one-book-from-outside.md)
- 1032 [Which of the old matching's bugs are gone, seen from outside](1032-which-old-bugs-the-one-book-ends.md)
- 1201 [The checker's rare failures](1201-the-checkers-rare-failures.md)
- 1460 [The outside check of format 7](1460-the-outside-check-of-format-7.md)
- 2020 [Every bug of release 0.7.0, and what became of it](2020-every-row.md)

## Second readings of changed checks

- 435 [A second reading of changed tests](435-a-second-reading-of-changed-tests.md)
- 721 [A second reading of format 6's tests](721-a-second-reading-of-format-6s-tests.md)
- 725 [A second reading of proofs and changed checks](725-a-second-reading-of-proofs-and-changed-checks.md)
- 791 [A second reading of the tests that were loosened before `d29a487`](791-a-second-reading-of-loosened-tests.md)
- 815 [A third reading of proofs and changed checks](815-a-third-reading.md)
- 870 [A fourth reading of verdicts and changed checks](870-a-fourth-reading.md)
- 990 [A reading of format 7's checks](990-a-reading-of-format-7s-checks.md)
- 1101 [A second reading of the cutover](1101-a-second-reading-of-the-cutover.md)
- 1351 [Three arguments that no fix exists](1351-three-arguments-that-no-fix-exists.md)
- 1353 [A second reading of changed checks](1353-a-second-reading-of-changed-checks.md)
- 1470 [A second reading of the last changes to format 7](1470-a-second-reading-of-the-last-changes.md)
- 1450 [The earlier testers' scripts, on format 7](1450-the-earlier-testers-scripts.md)
- 1841 [A second reading of the recorded load's checker](1841-a-second-reading-of-the-recorded-load.md)
- 1860 [A second reading of the changed tests and promises](1860-a-second-reading-of-changed-tests.md)
- 2041 [A second reading of the last checker](2041-a-second-reading-of-the-last-checker.md)
- 2060 [A second reading of the last changed tests and promises](2060-a-second-reading.md)
- 2061 [What testers found in the last fixes](2061-what-testers-found-in-the-fixes.md)

## The manual

- 440 [A short reference](440-a-short-reference.md)
- 443 [A manual for newcomers](443-a-manual-for-newcomers.md)
- 720 [Where the manual contradicted itself](720-where-the-manual-contradicted-itself.md)
- 1440 [The traders' and programmers' pages, in plain words](1440-the-traders-manual-in-plain-words.md)
- 1445 [The operators' and implementers' pages, in plain words](1445-a-manual-in-plain-words.md)
- 1446 [What formats 1 to 6 fixed](1446-what-formats-1-to-6-fixed.md)

## The matching of formats 1 to 6

Each of a market's two groups then ordered half of its book. **All of these are superseded** by the one book, [940](940-one-book-with-one-keeper.md).

- 38 [When a group tells the other its best price](38-telling-the-best-price.md)
- 59 [Sheltering a market from claims built to fail](59-sheltering-a-market.md)
- 240 [No claim passes an older order of its side](240-one-line-for-each-market.md)
- 241 [An offer that claims is not passed](241-offers-that-claim.md)
- 242 [What was left of priority](242-limits-of-priority.md)
- 247 [An offer that gives way to its owner stays open to others](247-an-offer-that-gives-way.md)
- 248 [A taker that waits for an end keeps its place](248-a-place-for-a-taker-that-waits.md)
- 290 [Who may go before a claim that waits](290-who-may-go-before-a-claim-that-waits.md)
- 291 [Claims that need not wait: two designs, neither kept](291-setting-aside.md)
- 345 [A border between the halves, so that claims need not wait](345-the-border.md)
- 347 [No scan of a line for each event](347-no-scan-of-a-line.md)
- 415 [How long a match heeds a claim](415-how-long-a-match-heeds-a-claim.md)
- 560 [Refusing what feeds a jam](560-refusing-what-feeds-a-jam.md)
- 601 [A match pairs in order of escrow, and the audit can tell](601-pairing-by-escrow.md)
- 602 [Places have prices, and those who hold them are refused first](602-places-have-prices.md)
- 603 [Waits that would mend priority, and what they cost](603-waits-that-cost-too-much.md) *(not kept)*
- 760 [A place for every edit](760-a-place-for-every-edit.md)
- 761 [What fed the jam after a surge](761-what-feeds-a-jam.md)
- 762 [Waits and refusals that were tried, and left out](762-waits-that-were-tried.md)
- 820 [A ring through a tie](820-a-ring-through-a-tie.md)
