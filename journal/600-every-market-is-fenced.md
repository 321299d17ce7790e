# Every market is fenced

**Problem.** In one room a new market delayed cancels by 50 ms, and `dev` and the replays had no delay. [A cancel passed any claim that was slower](bugs/cancel-passes-a-slow-claim.md). [282](282-fences.md) had kept the fence for distant sites, since it costs processor time.

A new market now gets the fence. An old market's delay is part of its network's id or its own, so that cannot be rewritten.

| For a market that was founded with a delay | Verdict |
|---|---|
| Leave it, and have operators list a successor | Every offer is lost, and the bug stays until they act. |
| Read any delay as a fence | Some want the delay as a speed bump, and programs may count on it. |
| **Wait for both** | Chosen. A delay of 0 alone has no fence. No file or message changes. |

The number 1,001 had served as both a mode and a time. `CancelWait` now says the two apart.

A broker adds the wait for cancels to what an answer may take before it sheds load. To add the fence's longest wait would have made that 1.3 s in place of 350 ms on every network. It adds 50 ms and twelve round trips, which is about what it did in one room and at 80 ms.

**Cost.** Two messages for each commit that has ends in a market, and up to two more commits. A cancel in a market with 50 ms takes no longer in one room. While the other group is down it takes 1 s. 282 has the times on real peers: 8% more processor time, and a tenth on a taker's wait in one room.

**Left.** A genesis file does not say whether a market has no delay by choice, or since it is from before format 3. Those stay unfenced until a successor is listed.
