# Repeats of large batches timed out

**Found by** an independent test of [the search for the request under a used id](api-other-action-gets-first-answer.md) (`repeated-batches-time-out`).

**How it showed.** With no fault, 16 requests of 256 iocs were answered in 1 s. Posted again, over 60% were `unknown` after 15 s, and some of those named a group as out of reach.
Format 3 answered them all in 4 to 6 s. Nothing ran twice.

**Cause.** Each action of a repeat fetched its own answer, then its fill, then the other group's pledge, and now also the request that ran. A member reads a whole commit for each, and served about 1,000 a second.
The rest were turned away as busy, and their copies waited for the budget that keeps retries from becoming a storm.

**Fix.** When eight or more actions of one request need records of one commit, the client asks for them all at once (`engine/merging.rs`). Their own fetches stay, and go if that one is not served within 2 s.
The script's repeat takes 1.0 s, and 0.8 s on a private network, in a debug build.

**Cost.** If one record of such a fetch is refused, or the reply is too large, the others wait 2 s longer.

**Test.** `client` `a_large_repeat_needs_few_fetches`.

**Tried.**

| | Answered in 15 s, of 4,096 |
|---|---|
| Before | 1,272 |
| Each served fetch lets two refused ones go again, free of the budget | 1,168 |
| And the actions share the search for their request | 1,288 |

Both assumed that the session's rate was the limit. A count of sends and refusals by second showed that the member's reading was.
