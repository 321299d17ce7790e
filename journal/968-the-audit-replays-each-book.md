# The audit replays each book

## The problem

Under the old rules the audit could only doubt. Each group saw half a book, so it noted passes and overtakings, and held them against the other's history with several exceptions.
With one book a keeper chooses every trade, and can choose which bid trades. So the audit must get the same picks and rulings with code of its own (D23).
Its book was written from the design and from the rules in words, without reading the `book` crate.

## Where the replay runs

| Option | Verdict |
|---|---|
| As designed: `Ran` has only the numbers of the sender's entries, and the replay runs where both histories are | Not built. Hosts that each audit a share would have to send every entry in their summaries, about 100 bytes an action. One group's history would show nothing of priority. |
| The same with short names for orders and owners | Not built. It halves that, and keeps the other faults. |
| **`Ran` has each whole entry** | Chosen. The keeper's history alone replays a book, as a stream. A summary has about 16 bytes for an entry, by which the sender's history confirms it. The keeper writes about 90 bytes more for a bid; what that costs in time was not measured. |

An audit that lacks a market's other group prints a line of what it has not checked. That holds for `--asset`, and for a history with a gap.

## Who says when

The first plan was a book that works out everything, timing included. But the real book spreads a large order over commits, closes expired offers late, and has a dozen rules for who waits.
An audit that copied that pacing would fail true histories whenever it changed.

So the keeper states *when* each entry arrives, waits, holds anew and takes effect, and how picks are cut into fills. The audit works out *what*, one pick at a time, and judges whether each *when* was allowed.
Ends take their fence and delay from the commit of their entry, so `Ran` states neither.

A sweep's legs can share offers in many ways. Its picks are stated, and the audit checks that each leg is whole and has passed nothing.

## What is checked

| From | Check |
|---|---|
| The keeper | Picks, rulings, holds and returns of lots. No end before its delay or fence, no entry kept waiting for nothing, and no ask closed while its book has it. |
| Each paying group | Orders are entered as signed and in order of receipt. Each end or stop was asked for, and a stop reaches the book. No trade of a bid is dated at its expiry or later. |
| Both | The entries are those sent, and none is left out. No answer is put ahead of an entry. A bid that closes on a ruling had one. A grant leaves out only bids that had ended, or that a failed fill held. |

Nineteen tests sign a true history anew with one change each.

## Wrong guesses

- That an entry which is not released at once waits from then. What was already due runs first, and an expiry can wake waiters afterwards. Four of 400 random seeds failed so. `Move::Waits` was added for it.
- That ends which an answer frees run before the book uncrosses. The same answer brings the market up first. Once every market had a fence, 25 of 500 random seeds failed so.
- That an entry which is done has had all its order's rulings. Later entries of the same commit add more.
- That a fill settles its picks or nothing. An over-faulted sender grants other bids, and the asks' lots are still spent. Three simulated seeds showed it.
- That a replacement is entered at its receipt. The receipt comes at its ruling, after any halt, stop or revocation meanwhile.

## What it does not check

- A keeper may mark a market down, or refuse a sweep, for no reason.
- While any sweep is in a book, an end may wait without a reason of its own. Neither is a delayed end checked for being late.
- A sweep may pass offers while an older one waits in that book.
- A sender may go alone too early, or refuse picks for another reason than that its bids are gone.
- The scope of a stop, and a `Revoked`, are not held against a request.
