# The page erased an unseen answer, misnamed a late fill, and gave a false deadline

**Fixed.**

**Found by** an independent test in Chromium, with two members of the paying group paused and a reload while an order was being sent.

| How it showed | Cause | Fix |
|---|---|---|
| The trader scrolled away, tapped, waited 63 s and entered the order again. It traded twice. | Any tap started a timer that erased the answer and its guard ([KB36](kb36-page-trades-twice.md)). A prompt answer was erased at once, on screen or not. | The timer is gone. A late answer stays until the trader dismisses it, or enters the same order and is shown it. A prompt one is dropped only if it is on screen. |
| A late gtc order that had filled was "no longer open", with "Press again to send another". | The page asked only whether it was open. | It reads the order's trades from the account's history, and says filled, closed or not known. It also lists the trader's latest trades. |
| The page said that an order might run until a time. It traded three minutes after that. | The page showed the client's words, which called the admit-by time a deadline for running. A group that has the order by then runs it whenever it is back. | The page names no time. The Rust client's words are mended too. |

**Considered.** Starting the timer once the answer is in view. That fails a trader who has left the desk.

**Cost.** One more press for each late answer. The list of trades reads a page of history at most every 2 s while the account changes, and so does each late order that still rests.

**Test.** `crates/api/web/test/late.test.js`. Each of its tests failed on the page as it was. An older test let a tap and three minutes end the guard, and now presses Dismiss.

**Also mended.** Sides differed only by colour. On a phone, Cancel was 19 px high and a certificate scrolled sideways. Enter in a field did nothing, and now says what to press.

**Left.** A broker whose own group is down still shows no group's health, and names no other broker. The trading page turns to another broker by itself.
