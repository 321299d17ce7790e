# What a try that never ran proves

## Problem

`never_ran` is certified of one try. A program that repeats an action under its client id reads it as word on the action, takes a new id, and [buys or pays twice](bugs/repeat-is-told-that-it-never-ran.md). The first plan covered only orders whose bar had no answer. Reading every place that yields the outcome showed three more ways to it: a try that is lost, one that is refused for its rate or a full disk, and any transfer.

## Options

| Option | Actions more | Result |
|---|---|---|
| Say in the manual that it speaks of one try | 0 | What 0.7.0 did. It is a warning, and no fix. |
| Call every such try "may have run" | 0 | Sound, but a first try that is lost in an outage would never get a certain answer, and most tries are first tries. |
| Sign the action again under its id | 1 | A first try would then trade at a price that is 15 s old. |
| Ask with an order that has expired | 1 | An overload turns that away too. |
| **Ask with a bar, or a transfer of nothing** | 1, or 2 if the id is held | Kept. Only an unanswered question gives "may have run". |

We first meant to tell a barred order from a late one by its proof's record. But a user's own cancel leaves the same record, and asks nothing about the id. So the outcome now says whether the client's own bar ended it.

The question is asked in the async client and not in its engine. The simulator and the replay drive the engine, and never repeat an action from another process.

## What is left

`not_sent` also speaks of one try. Nothing can be asked then, since no group is in reach. A client counts its own earlier tries, and cannot know another program's.
