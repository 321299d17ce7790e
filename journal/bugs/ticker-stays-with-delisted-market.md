# Python's ticker stayed with a delisted market

**Found by** a tester, on real peers. It needs no fault.

**How it showed.** BTC/EUR got new steps and then traded at 50,000. A running program's `fetch_ticker` went on giving the old market's 60,000 (L5).

**Cause.** A read of a delisted market succeeds, so the client must ask whether the name has passed on. It did so for a list of calls, and the ticker was added after that list.

**Fix.** The list is gone. Every read that needs a symbol asks, at most once in 2 s for each market. That also covers `sequence_before_trades`. A book still asks only when it is empty.

**Test.** Python's `test_a_name_passes_to_its_successor`.
