# A commit's budget

Nothing bounded a commit. The test is one trader's 256 iocs, each through 1,000 offers, with another trader buying one lot from the same
book every 10 ms. It ran on 8 real peers, on a machine that others kept busy (a load of 30 to 70 on 32 cores), once each. So compare each row's two figures, and not the rows.

| | The other trader's p99, before and beside | Refused, of 810 | The 256 iocs |
|---|---|---|---|
| Released | 25 ms, 2,847 ms | 180 | 90 refused |
| Claims cut short, continuing side by side (72bd376) | 30 ms, 225 ms | 0 | All filled in 22 s |
| Continuing one after another (1e82090) | 72 ms, 126 ms | 0 | All filled in 9 s |

**Why cut, and not queue.** Claims on a book must be served in order, so a queue puts the small taker behind 256,000 trades, past its 2 s
deadline. The home cannot hold the iocs back either: it does not know how many offers each will meet. So the maker's group answers every claim at once, gives a trader who has had its
share only a few offers, and says that there is more. Claiming again was already how an ioc got past 1,024 trades.

**What I got wrong.** I expected the cut alone to do. But every round then served one long claim and 255 of four offers each, so the job took about 30,000 fills. The
trades were all made in a few seconds; the client then spent 20 s gathering certificates, and resent 13,938 requests. Once a claim has been cut, the home knows that it is long, and
lets a trader's long iocs go one after another. Each takes two fills, and 32 requests were resent.

A fok cannot be cut. If its own trader has had its share it dies and is retried, as in wait-die, so that only the greedy pay. If others have used the commit up it waits in order.

**Reads** are charged when they are answered, and not when they arrive. A read may wait for a fill, and a liar could otherwise pile up
thousands behind one and have them all answered in one commit. They cost what the answer holds. Charging by the limit asked for would have made every
ordinary page of three orders count as a thousand.

**Requests** wait in a line for each seat. The allowance is above what an honest block holds. A smaller one would move an overloaded member's queue
into the ledger, where its admission control cannot see it.

**The broker's abort budget** is gone. Counting it for each member stopped a liar from running up an honest broker's debt, but not from ordering a copy of a
victim's sweep under a name that was in debt. The shelter already protects a market from traders with many keys.

**Commits that are already too large** are served in parts, and the client joins them, so the HTTP API and the auditor did not change. On the data that the released program left
in the test above, its own `audit --from` gave up after 43 s. The new one passes in 10 s.

Messages from other groups have no budget here. Their senders' budgets bound them, but a backlog after a partition can still arrive in one commit.
