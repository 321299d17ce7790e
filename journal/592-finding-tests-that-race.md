# Finding tests that race

**Problem.** A Python test passed hundreds of times, and then [failed once](bugs/old-order-fills-under-its-cancel.md). Others might do the same.

| Way to find them | Result |
|---|---|
| Run that test 120 times, six at once on two cores. | No failure. |
| Pause random groups for 30 to 300 ms throughout the Python tests. | No failure in 690. |
| Hold every message between groups for 60 ms, in a patched peer, on a busy machine. | 5 of 692 Python tests failed, and 2 of the command line's. The page's passed. |

Starving or pausing a peer slows its clients along with it. A test races when a client's next call overtakes news between two groups, and only a delay between the groups shows that.

| Test | Cause | Change |
|---|---|---|
| Two with a post-only bid | Its group had not yet heard of the ask. | They, and others of that shape, first wait until a probe's bid is refused. |
| A repeated take | The second answer proved the same fill by other records. | It compares all but that evidence. |
| One broker's refusal | A slow order was copied to the first broker too. | Its client has more patience. |
| Own offers that have closed | A search for a record that does not exist asks every member in turn, and used up the 5 s. The offer was then listed as still ending. | The client searches once for either record that shows the end. |
| A cancel with no lease | The command seems to have got a lease though two members had been told to pause. It then passed 4 of 4. | Not traced. |
| Nobody fills a group | Its thousands of round trips outlasted its two minutes. | None. |

To repeat it, give `DelayLine` a delay to all other groups in `Driver::open`.

## The whole suite at a load of 250 on 32 cores

| Test | Cause | Change |
|---|---|---|
| Four hosts share a trace | One action too few was sent. By the code, a cancel took its order back before that had left, and is counted apart. | It and the test of a fragile host count both kinds. That is looser: up to 1% may be left out, where none could. |
| A forged refusal as out of reach | A breach was found in a time that the forgery excuses. By the code, the real run had such a refusal too. | It looks for the forged action's id. |
| A large batch of retries | Python's only broker took so long that the call ended as `CutOff`. | None. |
