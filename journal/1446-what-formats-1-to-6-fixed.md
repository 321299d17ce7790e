# What formats 1 to 6 fixed

The changelog carried these lists until release 0.7.0, when it was cut to what an upgrade needs. They are as each release gave them. [The bugs](bugs/README.md) have the causes, from format 3 on.

## Format 6

History and disks:

- Replacing one disk after another, each time that all were ready, could lose history. A new retention could delete all of it.
- A passing full disk stopped a peer later, and one short disk beside a far member stopped new orders.
- Another group's chronicle was kept, damage there was not counted, and pruned history was called missing.
- A far broker could fetch no history, a very large commit was never served, and one dead member stalled searches.
- A spare that had fallen behind fetched each block three times.
- A member that was cut off, or had just returned, served revoked keys.
- A member that pruned before it had packed kept too little. One that restarted and died left its group not ready.
- A backup of hard links that was put back was not doubted.
- A liar and a just-retired key could certify a commit that never happened.
- A member that was paused several times could crash, and peers over a second of round trip apart never linked.
- A group could stay down after a handover, for want of a checkpoint's second signer. Retired keys could mislead a new group, or a peer with no disk.
- A group that restarted with no reboot waited for another's clocks. An idle group on a slow link was called overloaded.

The ledger:

- One trader's piles of edits, cancels, stops or waiting orders stalled its group, filled its memory, or took all the room to wait.
- A new grant revived the requests that a revocation had barred, and an overtaken one gave rights to a viewing key. A key could spend its daily limit twice, and an expired one read orders.
- A client id with its file's line ending paid again, and a memo could change the direction of writing.
- A reduction did not stop an order that was still taking. An edit of an edit ignored fills, or spent another's funds.
- A held-up edit traded at full size after its cancel. One silent group held up a short switch in all markets.
- A match paired crossed offers by price, whichever came first. A cancel passed an order that rested across its offer, and a gtc missed an offer that gave way. Two sweeps of one owner waited for each other, as did a sweep of both sides and a gtc.
- Ended offers were read as open, and one that had ended had others' orders refused. Crossing replacements jammed a market between sites.
- A cancel passed an order from a slow group, an edit passed a reduction, and an order's further fill an older order. An edit that came to cross had no place in line. Deep crosses took over 10 s to clear.
- A broker could put off the libraries' switches, and a late renewal left a session's half fired. A key ended its owner's offers in an asset that it had no grant in.
- Thousands of sweeps in doubt filled the panel, and two appeals could overtake each other past 10 s. A trade waited across two handovers, and a sweep for its last group's upgrade.

Clients:

- Some cancels were not sent with no lease, beside an unreachable group, or while a paused program held the roster's lock.
- In an overload, a client cancelled an order that had come to rest. A reduction waited 12 s for an order that its client had not sent.
- Repeats were called unsent, refused or another action after a relisting, a reduction, pruning, a change of key, or with `--save`.
- New programs took the founding markets for the present ones, and CCXT rounded by their steps.
- FIX left orders live if the gateway froze, its machine died or its restart failed. It placed queued orders after their client had gone, and rejected cancels and reductions of orders that traded on.
- CCXT placed orders after their cancel or Ctrl-C, and its watches lost updates. Freqtrade bought twice, sold too much, or could not sell. A closed Python client paid, and process pools hung.
- Around a relisting, FIX orders changed places or outlived a mass cancel, and Python's cancel-all and candles missed a market.
- The page could place an order twice, or in another market after a reload. It called open orders closed, and signed a broker's bytes unchecked. Pages of candles lost trades.
- Under pruning, Python called honest brokers forgers, and a wholly filled order canceled. An edit that left out a term passed for a repeat.
- Lying or crowded brokers could cut a list short, unseal a cancel, or have orders for a sound group refused. A read was refused after 1.8 s of silence.
- An HTTP call that at once repeated the URL of another, nonce included, could get its private answer from the same broker.
- FIX dropped a disconnected client's cancel after one refusal. A silent broker barred an expired key's cancel. A cancel by the id of a lost retry missed the first try.
- Python's watches misstated orders older than kept history, and the page an edited order's size. Lists skipped trades if clocks were far apart. Old fates came too slowly in an overload.

Proofs:

- A statement verified with changed text or without its requests, hid who had cancelled all, or failed once a spreadsheet had saved it.
- Files from HTTP and Python lacked an added asset's charter, and Python called such a fill forged. After handovers, new files got "cannot tell".
- The audit accused a network that had been killed, or whose history had dropped client ids. It passed a claim that had jumped an older order of its side, and matches that were wrongly paired.

The operator's tools:

- `--withdraw` started an upgrade, a stop at the switch was lost, and a damaged `identity`, a new config or moved mates barred one. Groups that had upgraded served nobody until over half had.
- A handover could stop its group, beside a liar, a dead newcomer or a copied disk. Moving a peer convicted it.
- No halt was possible while a member fetched history, had no free session or had a wrong clock.
- A new asset could run on a file that nobody had approved. Founders that split between two assets, or two numbers, barred both.
- A wiped member, or a seat's new holder, could be of another format than its group. Staging could fill a small disk.
- `status` called a working group down, and the container could not find its genesis file.
- The audit took an asset from retired keys, and failed while one joined. `export` failed on pruned tiny payments.

## Format 5

### Quicker

[Performance](../docs/performance.md) has the figures.

- Sealed orders open with the votes that order them, and cost no round of their own.
- In one room a wave takes one sync, and nothing that a fill waits for rests on a link.
- Between sites, members sign headers with their votes, and a claim and its grant each cross a round sooner. Under 1% of claims wait for other orders.
- Brokers leave a member that drops seals or withholds its parts, and a member that is steadily late gives way to the spare.
- Python uses the Rust crates, merges concurrent calls, and avoids a failed host.
- History takes about 0.6 of the space, a new member fetches it ten times as fast, and a search does not slow with its length.
- Peers choose a TCP congestion control that does not pace their bursts. A release build is guided by counts from busy peers.
- 1,000 peers start in under 10 s on one machine.
- In an overload, orders wait unsigned for their broker's room, so a refusal is certain and costs the group nothing. HTTP has `GET /v1/room` and the `Harbourline-Crowded` header. The libraries and FIX cancel most signed orders that are turned away, so their fate is soon certain. One that came to rest meanwhile is reported as cancelled. A sealed cancel never goes plain for overload.
- An order that meets its owner's offer takes three commits, not five.
- Appeals go by marks in place of Paxos, so a sweep's groups no longer outbid each other. A fill's participants can end it by themselves, however many they are. Quorums are unchanged, so no network needs more witness groups.
  A second seat gets no new key while a sweep from before the last new key is in doubt.

### Fixed

Once only:

- No signer's clock orders a request. An order must cite a commit from its group's last four minutes of work, or it is refused as `stale_citation`; the libraries see to that. So no order outlives a stop, no grant a revocation, and no try a refusal.
  A try that had not heard of a refusal under its client id gets that reason or `refused_meanwhile`, in place of `superseded`.
- An action's id covers the action, so two never share one. A late repeat of a retry gets the first try's answer. A named transfer that the ledger cannot judge is refused.
- Python's `fetch_order` waits for an order that may yet be placed, follows a retry's id to its first try, and gives a sweep's leg in the market that was asked for. Neither it nor `prove` says not found unless that is certain.
- A Rust client that is short of processor time still gets every fate. Python's `CutOff` comes within 10 s.
- A transfer's client id belongs to its account, whichever key signs. A cancel-all that is signed late ends no order that was called for after it.

Priority and cancels:

- No new order passes an older one that crosses, or a better offer that is trading a small lot or being replaced, or offers that a sweep has tied for a price over 5% worse. A claim that has waited 2.5 s is refused as `contended`. The known issues have the exceptions.
- No request ends an offer ahead of an order that was placed first. A cancel, replacement, cancel-all or self-trade counts at once and cannot be withdrawn, and the offer closes after the market's delay and the claims ahead of it.
- A sweep that waits stands in the lines of all its markets. One fill goes past thousands of its owner's offers.
- A sweep with no rival is not refused as `abort_budget`, and one of many rivals wins on links of up to 640 ms. A fok that cannot fill hides no offer from later orders.
- A replacement that crosses keeps its place in line, so the clients no longer send takers apart from cancels.
- After a cut of over a second, a later replacement is not matched before a waiting ioc, unless both of the market's lines wait. Python's and CCXT's calls keep their order against a cancel-all.
- A replacement takes off only what its old offer really traded, and no client shows more as filled.
- A short dead man's switch no longer fires though it was renewed in time. A post-only order that has waited for funds is not refused as `group_unreachable` unasked.

Records:

- A stop lists the fills that are under way, and says when they have ended. An order whose rest was released for another cause than the book gives a `reason`.
- A trade has one time, in its terms and in FIX's drop copies too, and a poll by time skips none. An open order keeps the time of its receipt.
- Rust's `late_fills` misses no fill, and a watched book has both sides from its first update.
- A proof of claims cannot leave out an offer's last claims, nor a statement a signed request. The audit checks the signature of a request that was admitted in part.
- Every withdrawal names its payer. After 256 small ones in a day the tiniest are refused as `too_small`.
- On a private network a fill's terms have a secret salt. A revoked key's passes stay ended if it is granted again. Python signs a pass for each call, good for that question and two minutes.

Retired keys:

- A header counts only while all three of its signers hold their seats, so a retired key cannot certify a commit that never happened. Keep such a key secret for 15 minutes after its handover.
- A client believes answers only within 13 minutes of asking over half of all groups who the members are, which it renews in the background. Otherwise it says `members unconfirmed`.
  A ledger takes streams under a like lease, so in a network of four groups or more the small side of a partition stops trading after 8 to 13 minutes. Cancels need no lease. After a stop of over 12 minutes, sealed requests and new orders wait up to 2 s for it.
- Members keep every header for good, so a genuine file verifies after any handovers and pruning.

FIX and the page:

- A gateway that is stopped or killed cancels the orders of sessions with `cancel_on_disconnect`. A status is current, or is said to be unknown. A Logon that resets gets the reports that it had not read.
- The page keeps a late or unseen answer until it is dismissed, says when a late order has filled, and names no false deadline. Its ciphers come from the `@noble` packages.

### What it costs

A quote at a new best price can take as long as a taker: about 2% of quotes in one room, and 6% between sites. There the busiest peers also need [more memory](../docs/performance.md).
In a fenced market a cancel takes 1 s while the other group is down. Reading an old commit takes about 8 ms. A busy member with few cores packs its history only in a calm time, and until then it takes 1.7 times the space.

## Format 4

### What the fixes cost

[Together](219-what-the-right-answers-cost.md#format-4-against-format-3-as-the-manual-had-it) they make the median taker wait a third longer. Between sites the p99 nearly doubles.

| What | Cost | Why |
|---|---|---|
| A commit with a sealed order, which is nearly every one in a busy group | One more round | [A liar could read a seal and jump it](bugs/kb27-jump-by-signing-twice.md) |
| A read of balances in a busy group, or an action that is short of funds there | It waits for the claims under way: about three times as long, and up to 2.5 s when a partner goes silent | [A settled fill was left out](bugs/late-sweep-hides-certified-fill.md) |
| A plain request on a private network | One more signature check, at its broker | [A stranger could overhear its answer](bugs/door-strangers-seal-gets-a-private-answer.md) |
| An order after a cancel, in a FIX session; one that can take, in a batch | One more round trip | [A cancel was refused with the order](bugs/fix-cancel-starves-when-disks-are-short.md), and [the order lay open](bugs/kb27-takers-apart-from-cancels.md) |
| A FIX order | Four syncs in place of two, and a sealed order's time | [A report could be lost](bugs/kb9-fix-journal-tail.md), and [orders could be jumped](bugs/fix-orders-go-unsealed.md) |
| Takers from one HTTP address | About 8,000 a second in place of 128,000 | [Junk seals shut others out](bugs/door-junk-seals-shut-out-takers.md) |
| Rival sweeps on slow links | The winner is answered after about 5 s, and a loser after about 6 s. With many rivals either can take 10 s | [All could lose](bugs/panel-kb19-rival-sweeps-all-lose.md) |
| A fill in doubt across two handovers | A sweep may wait until its groups hear each other, and a plain trade for more of the panel. With an over-faulted participant, either may wait for good | [Retired keys could forge its outcome](bugs/kb5-retired-keys-forge-an-appeal.md) |
| A partner with over 1,000 messages waiting, which is heard once and lost again | Its fills' appeals wait up to 5 s, and again for each 8,192 messages that it takes | [A healed split set off a storm of appeals](bugs/core-healed-split-holds-escrow-on-few-cores.md) |
| A peer's start | `ready` comes up to 650 ms later after an outage, and 10 s at most | [Fills were refused after it](bugs/record-kb20-refused-after-restart.md) |
| A wiped or new member | `ready` waits for history that another holds and is slow to give, or for 5 minutes if it cannot read it | [The last copy could be lost](bugs/ops-thin-link-never-gets-history.md) |
| A fill with several makers, where accounts are private | About twice the bytes, and a search in the other group for a maker's certificate | [Makers saw each other](bugs/api-maker-sees-other-makers.md) |
| A group whose commits are slow | It orders as little as an eighth as much in each | [Overload held escrow](bugs/kb13-overload.md) |
| An action that is signed just after another program's refusal under its client id | It may be [refused as `superseded`](bugs/sound-order-superseded-after-refusal.md). If you still want it, [sign it again](../docs/retries.md#client-ids) under that id | [A try traded after its retry was refused](bugs/lead-ccxt-rejected-retry-then-trades.md) |
| A handover | One checkpoint | [Retired keys could capture a member](bugs/order-rival-checkpoint-captures-a-member.md) |

## Format 2

### Fixed

- Retired keys could deceive clients and other groups, and a group whose keys or addresses had all changed could not be found.
- Wiping each member in turn lost history. A torn write could spoil synced log entries, and a restored disk went unnoticed.
- Proceeds could be refused as insufficient just after their certificate. Reads and post-only refusals could rest on a stale view.
- Orders could trade or start to rest after a cancel-all or the switch. An older grant or setting could beat a newer one.
- A refused replacement could cancel the old order, and answers left out fills, fees and cancelled own offers.
- `verify` accepted genuine records that did not belong together. The verifiers disagreed on some encodings.
- A retry, a repeated deposit or a double click could run twice. Fees and transfers could go to accounts that nobody can sign for.
- Streams could go quiet or skip without an error. The page and `status` showed stale or wrong health.
- Wrong or stale clocks could move a group's time ahead for good, or date an input early.
- A handover could stop its group, approvals could be lost, and evidence of lying was not stored.
- One request, block or slow disk could stall a group. One member could get any sweep refused.
- SIGHUP, a closed log pipe or idle WebSockets could stop a peer. A start just after a kill could fail.
- An offer that expired while it claimed another could still trade.
- A client with many faulty brokers went on using one that sent it nothing.

### Changed

- Every group is on the panel, so a side of a partition with a quorum of the groups ends its fills. A trader whose group is cut off is told so within 10 s.
- An overloaded member limits its rate.
- Members sign a header with their vote, and a group that is spread over sites answers a taker by countersignatures.
  A taker's p99 is a sixth shorter between sites, and a fifth longer in one room. [Figures](../docs/performance.md).
- A sweep's home gathers its pledges, and rivals wait there. Being stale costs a sweep nothing. A race's losers are answered as soon as its winner.

## Format 1

Fixed:

- A member that restarted twice on lost data, or on two copies of its disk, could send two blocks for one round.
- A member that caught up from a checkpoint dropped its own later blocks, which its group might need.
- A forward step of a whole group's clocks aborted the fills under way. A step of up to 10 minutes is now made up at double speed.
- A member whose replayed log gave other records than those certified went on serving. It now stops.
- Clocks that went back and were then mended put a group's time ahead by half the step, and it refused orders until they caught up.
- A member that fell behind for a moment lost messages between groups, which stalled fills for about half a second.
- Many keys could freeze a market with sweeps built to fail.
- A trader could make `audit` fail a sound network, with odd cancels or a dead man's switch. It also missed a fork if one copy was damaged.
- A transfer to an account that nobody can sign for, such as all zeros, lost the funds. Every client now refuses to make one.
- A stale broker could hold a Rust or command-line watch back for 3 s, not 2.5.
- `statement --since` ignored a time's offset, and `verify` refused a statement whose name did not end in `.csv`.
- A replay went ahead though its hosts' traces or `--sites` differed, or its fault began after the load.
- Commands aborted when their output was piped to a reader that had gone.

Changed:

- Brokers refuse claims on offers that are gone, with proof and without ordering them.
- A flooding, slow or stopped member costs less, and a restart takes less time and memory. A busy peer needs a fifth less memory.
- More load is held, overload drains sooner, and networks over distant sites are quicker. [Figures](113-figures-of-the-first-release.md).
- Python has `match` and `fetch_claims`. `sim` has `--only`. `replay --batch-ms` follows the waits by default.
