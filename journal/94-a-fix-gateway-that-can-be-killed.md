# A FIX gateway that can be killed

## The problem

No fill may be lost or reported twice when either side is killed. A FIX engine keeps its sequence numbers in a store of its own,
and an application keeps its orders and its place in the trade feed in another. A kill between the two writes repeats a report or
drops one.

## Choices

**Our own session layer.** A report's number and the place in history that it came from must be one write. So the session is about 300
lines of our own, and its state goes through the same journal as the orders. No engine was tried. QuickFIX is the test's client, and
rejects any report that its dictionary does not allow.

**One source for each report.** A taker's answer and the account's history both show a fill, and joining them needs a memory of what
each has said. Reports come only from the history, which is numbered, so one number for each asset says what has been reported.
An answer adds only a refusal, which history lacks.

**Signed bytes in the journal.** A restart could sign a pending order again under the same id. But it would then have a later stamp, and
pass a mass cancel that the client had already seen acknowledged. The gateway sends the very same bytes.

## Measured

The median wait in milliseconds from an order to its New, on `harbourline dev` in a development build. The load average was 80 to 90 on 32 cores
from other work, so only the pairs in a row can be compared. The Rust client sent one order at a time, beside the FIX session.

| New comes from | One at a time: FIX, Rust | 5,000 a second: FIX, Rust |
|---|---|---|
| History | 32, 25 | 49, 28 |
| History | 39, 31 | 85, 40 |
| History | 34, 26 | 84, 41 |
| The answer, if that is first | 38, 28 | 88, 37 |
| The answer, if that is first | 16, 14 | 47, 26 |

The aim was under 2 ms more at 5,000 a second, and these runs miss it by far. The guess was that the history's feed comes later than an answer.
Taking the receipt from the answer showed no gain under load, so those nine lines were dropped. Left to try: one signature for a batch's
orders, and syncing on another thread while the session goes on. It has not been measured on a quiet machine.

In four of those runs, 4,000 immediate orders then went through it while one peer was killed and another paused. Both sides got each fill once.
In the first run the maker got only 3,675. The benchmark's Rust client had offers at the same price, and the count was whole once they were moved.
