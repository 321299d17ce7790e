# Where the manual contradicted itself

**Problem.** An independent list of format 5's promises found 15 places where two pages disagree. Each was read again against the code and manual of `46fc1c38`. Only the last was run, on `cdc15e2d`.

**Choice.** Adding each exception to its promise would have made the pages agree, and hidden the bugs. So a page changes only where the stronger statement is true. Otherwise the promise stays, and the gap belongs in the known issues. None of the fixes below was tried.

## The stronger statement is true

| Statement | What the code does | The other page |
|---|---|---|
| A cancel-all is acknowledged only once its orders have closed | `stop_successors` marks a waiting replacement as the stop begins. It is never placed, so it has nothing to close. | O8 is true too: that replacement's answer may come later. |
| A switch of 4.5 s is on time | A setting is held for at most 1,001 + 3,500 ms. So this is true from 4,501 ms, and at 4,500 to a millisecond. | The trading guide's 5 s is more than is needed. |
| `retry_too_old` is no refusal | Its outcome is unknown. | The API's description is corrected. It also no longer says that a dated order's id lapses after a minute. |
| FIX needs a password except on a test network's loopback | `may_be_open` asks for both. | Format 5's changelog leaves out the loopback. |
| `/ready` also means that no history is lacking | It is the status's `ready`. | The API's description had been corrected already. |

## It is not true, and the known issues said so

| Statement | What would make it true |
|---|---|
| One of several rival sweeps wins, on links of up to 640 ms | The oldest must get an attempt ahead of a sheltered market's waiters, in a way that a besieger cannot use. [Three ways failed](bugs/panel-kb19-rival-sweeps-all-lose.md). |
| In an overload no lock lasts 10 s | Open only as many fills as a group has lately been able to end in time, and serve their messages first. No rule helps a host that gets no processor time. |
| A side with a quorum ends its fills within 10 s | [An earlier last attempt](bugs/sim-forging-group-delays-a-sweep.md) for sweeps, fewer hops in an appeal, and appeals that work across two handovers and an upgrade. |
| No request ends an offer ahead of an earlier order | Hold the end until every earlier claim is served. [That cannot go with a bound on a cancel's time](bugs/end-passes-order-behind-many-own-offers.md). |
| A new version opens all old data, and a genuine file always verifies | Repair [format 2's replay](bugs/kb43-one-block-raises-the-rules.md) and [format 3's restart](bugs/ops-copy-back-signs-used-heights.md). [Headers that all had pruned](bugs/pruned-before-format-5-stops-verifying.md) can only come from a backup. |

## It is not true, and the known issues lacked it

| Statement | What happens | What would make it true |
|---|---|---|
| A lone sweep fills | 60 of 1,479 did not, in a run that also refused 954 takers for overload. Their reasons are not in the journal. | Count them by reason. If all are overload, carry that load. |
| A refusal changes nothing | A FIX replacement that places nothing gets an OrderCancelReject, with its old order gone. A Canceled report does come first. A Rejected order no longer rests. | Report what the ledger did: Replaced, and then Canceled. |
| An action is admitted within about 15 s | The libraries sign for 15 s, and `prepare` for 30. The ledger takes up to 2 minutes if the signer asks. | Make 15 s the default of `prepare`. Offline signers, who were promised 30, would have to ask for it. |
| A broker with no seat serves the whole API | `/v1/opening` reads only the broker's own file. Its `broker` is 65535, as the description now says. | Fetch the part from a custodian, under the caller's pass. |
| The known issues are the whole list | Seed 7209697 still fails, and [is now traced](bugs/own-sweeps-wait-for-each-other.md). | List it, and the others here. |

One more gap showed in reading client ids. Past a million a day, only orders are checked against an id's hash or range, so a cancel or transfer can run under an order's id after a minute. An order that is dated within 45 s also passes a range. Neither is a retry, but the API's description says that no other action runs under that name.
Checking every action against hashes would close part of it. A range cannot tell a used id from a new one.
