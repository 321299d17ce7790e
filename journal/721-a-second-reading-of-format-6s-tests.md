# A second reading of format 6's tests

Each change was read by someone who had not written it. None was run.

## The session's switch: looser, for a sound reason

`a_firing_passes_no_earlier_order_and_spares_the_sessions_next` had an ioc fill that was placed 1 ms before a switch lapsed, a second after its setting. No test asks that now.
[It cannot hold beside a switch that keeps its time](bugs/lapsed-switch-passes-earlier-order.md), and [531](531-when-a-sessions-switch-fires.md) chose the time. The four new tests are stricter on lateness, and keep what matters for fairness: a maker gains nothing by a setting that it makes on seeing an order.

Two things were lost without need:

- The old scene should be an expected failure. Only the account's switch has one.
- `a_short_setting_passes_no_earlier_order_and_spares_the_sessions_next` places its next order at 300 ms, after the firing at about 200. So a firing that ended all of a session's orders would pass it. It should also rest an order with no setting at 150 ms, and see that spared.

## The surge's 70%: loosened

The limit, load and seed are the same. But an assertion that held is now expected to fail ([532](532-one-copy-for-a-spare-that-is-behind.md)), and it fails as expected at 69% and at 0%. That records a regression, and replaces no wrong test. Another test still holds 70% at lower rates.
Until it is fixed, a floor of 68% with another message should come before it.

The test that it came from was an expected failure already. Its last assertion, that all is well 2 s after the surge, stands behind the one that fails, and never runs.

## `sell_in_two_commits`: as strict

Both tests expect five updates, which needs each sale in a commit of its own, and before the cancel. A watch promises no such split, so they were wrong to assume it. The helper waits for it by a balance, and does not touch the watch. No assertion or limit changed.
The race that it removes had hidden a bug, which got a fix and a test that provokes the race. That test has a whole fill only, and none that is partial.

## Python's tests with 60 ms between groups

| Change | Verdict |
|---|---|
| Wait until a post-only bid is refused, before a test that needs that refusal or a gtc that claims | As strict. A group judges by the price that it has heard (M3, O6). The wait is bounded, and uses another account. The ledger's tests hold the case in which it has not heard. |
| The same wait in two tests of retries that need only a market order's price | Slightly looser. That price comes from a fresh read of the book, which must show a certified offer at once. If they fail without the wait, that needs tracing. |
| `patience=60` where a refusal moves a client | As strict. An early copy is allowed, and spoilt the count. Now only the refusal can move the client. |
| A repeat's answer is compared without its fills' evidence | Looser in letter, and right. The same answer is promised, and not the same proof. The record, times, places and terms must still be equal, and `certify` has checked each proof. |

## Seen on the way

- `test_a_cancel_all_lists_a_fill_that_was_under_way` passes if nothing trades, as it did before it was retimed for fences.
- The outside checker now lets a short switch wait 1,001 ms in calm times wherever there is a delay for cancels. With a delay of 50 ms it allowed 50. That follows J7's bound, but a calm fence takes a round trip.
- A fill between sites may take 400 ms, where it was 330. [640](640-no-guesses.md) records that cost.
