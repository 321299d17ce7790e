# A bar that asks about its client id

## Problem

In [every overloaded run on forty machines](1352-forty-machines-under-strain.md) a taker's p99 was about 15 s. A signed order that brokers turn away may still run, until it is barred or its admit-by time passes. By the code, these were not barred, or not soundly:

| Order | What it did |
|---|---|
| A gtc, post-only or edit with a client id | Waited 15 s |
| The same with an id that its caller chose | Waited 15 s. The replay and the simulator choose all of theirs, so the client id was only one of two causes. |
| An ioc, take or sweep with a client id | Was barred, and said `NeverRan` even if it repeated an order that had traded |
| One that had slipped through, and was still claiming when its bar came | Waited 15 s, unless its broker passed the answer on |

We had suspected orders that fail as `group_unreachable` too. In a local overload, none that took over 4 s had been turned away for that by brokers. All were the ledger's own refusals, which is [another bug](bugs/overload-is-called-unreachable.md).

## Options

A bar is served before orders, and costs the hub about as much as a quote. So the answer should take one input.

| Option | Result |
|---|---|
| Bar, then ask with an order that has expired | Not built. It needs no change to the ledger. But the question is an order, so the overload turns it away too. |
| Bar, then read | Not built. It takes two inputs, and today's read finds only open orders. |
| Cancel by client id | No. It [refuses another program's try](bugs/asking-by-name-refuses-anothers-order.md), or cancels the first one. |
| The bar carries the order's fingerprint, and is answered as a repeat would be | No. A fingerprint can be guessed, so the bar would show a sealed taker's terms while that can still run. |
| **The bar carries the client id, and is refused if that may be taken** | Kept |

The new extra is `TryUnder`. With the order's date, it lets the ledger ask what it would ask of the order itself: is the id held, does a hash or a range fit it, could it have been forgotten? If so, the bar is refused as `retry_too_old`, and changes nothing. It notes no refusal under the id, so other tries are left alone.

Such a try is rare, and is simply sent again until its group answers it as a repeat. If it finds no room by its admit-by time, it ends as `MayHaveRun`, and the library looks for the first answer in history. A try that is still claiming has its fate read.

Takers were barred by a cancel. Now every order gets a bar, and the rule that spared some is gone.

## Gain and cost

With mock brokers, the refusal of an order with a client id is certain within 0.2 s, where it took 15 s.

These are runs of the standard load on one busy machine, in turn: 16 peers at three sites on one core, and 10,000 actions a second. Waits are the p99 in ms, with the seeds 1, 2 and 3.

| | 40 s: before | 40 s: after | 10 s: before | 10 s: after |
|---|---|---|---|---|
| Edit | 20,054; 19,431; 21,037 | 9,732; 6,676; 6,513 | 15,909; 15,401; 15,401 | 6,218; 8,192; 11,043 |
| Edit that takes | 19,923; 19,431; 22,348 | 10,912; 7,987; 8,233 | 15,565; 15,401; 15,401 | 10,551; 11,256; 11,321 |
| Taker | 8,053; 8,995; 7,545 | 8,454; 8,217; 6,717 | 12,763; 9,535; 12,009 | 9,470; 13,222; 13,222 |
| Cancel | 5,521; 5,292; 4,891 | 7,676; 5,964; 5,054 | 6,373; 5,644; 5,063 | 5,284; 6,955; 7,586 |
| Fills | 21,156; 18,435; 20,295 | 18,892; 17,479; 19,037 | 6,501; 6,488; 6,326 | 5,548; 5,059; 3,114 |

The wait for the admit-by time is gone. A refusal now takes the broker's hold of up to 1.8 s, and then as long as a cancel. Here few takers had waited so, and the slowest are gtc orders whose fills came late.

**Bars take room from trades.** Fills fell by 5 to 11% over 40 s, and cancels are slower. Over 10 s fills fell by 15 to 51%. Part of that is likely a bias: an order that is not barred costs a read of its fate, which then comes after the load has ended.

One short run had 9,674 bars beside 11,324 cancels. Of their orders, 57% were makers' quotes, and 12% already had their owner's cancel under way. Sparing those 12% was not built, since the client would have to bar them after all if that cancel failed.

On forty machines past capacity, a taker's p99 with this change was 10,732 ms, and 20,775 ms in a worse run. Without it, most runs that tipped gave about 15,500 ms, and the worst over 28,000. We did not run the two in turn.

## What is left

- A repeat whose bar never gets an answer still ends as `NeverRan` at its admit-by time. So it does in a group of format 6, which takes no bar with a client id. That answer speaks of one try only.
- If a barred copy does reach the ledger, its refusal bars the tries that have not heard of it, as any refusal does.
- An order that is turned away for its trader's rate or a full disk is not barred. A bar would use the rate or the room that real cancels need.
- A request that was signed elsewhere, as over the HTTP API, is barred only by whoever has its key.
