# A ring through a tie

**Problem.** [A sweep of both sides and a claim waited for each other](bugs/sweep-and-gtc-wait-for-each-other.md) until the sweep's deadline. Neither group could see both waits.

| Option | |
|---|---|
| Serve the waiter at once | It would pass a tied offer (C7). Not built. |
| Guess the ring from the order in which the claims were sent | It needs no message. But a claim that has a place, or finds enough, waits for no tie, and the sweep would die for nothing. Not built. |
| The sweep always dies | A gtc that is placed after reading a sweep would then go before it. Not built. |
| The sweep always goes first | It would fall between an offer and its replacement (M7). Not built. |
| **The waiter's home is told. A sweep goes before a later gtc, and dies in any other ring** | In `rings`, 2,050 ms became under 500 ms. Four failing seeds pass, and none of 4,000 fresh ones waited too long. |

A later gtc has no answer yet, and its claim is behind the sweep's other side. So to count it as later in this half too gives both halves one order.
A sweep that dies used to die at its deadline, so it loses nothing more.

**Cost.** One item of news for each claim that waits for ties, sent with the commit's other news.
