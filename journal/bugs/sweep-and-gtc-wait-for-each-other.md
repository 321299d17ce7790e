# A sweep on both sides of a market and a gtc waited for each other for two seconds

**Found by** the simulator, in seeds 8113581, 8137657 and 8137205, which have no fault.

**How it showed.** A racer waited 1,110 ms on a fast network, in a line behind the sweep. In the last seed the whole line was refused as `contended`.

**Cause.** Two waits formed a ring that nothing saw.

1. The base group admits a sweep that both buys and sells in one market, and then a gtc that sells, and claims on arrival.
2. The quote group grants the sweep's sale, which ties a bid. The gtc's claim would pass that bid, so it waits for the tie (C7).
3. The sweep's purchases reach the base group's offers only once the quote group has funded them. So the gtc counts as older, and the sweep waits in the line for its claim to end (M7).

The base group said that it waited, but the other heeds that only for claims in its line. One that waits for a tie stands in none.
A replacement closed the same ring, and so did a match that left out an offer for the sake of a waiter (M2).

**Fix.** A group tells a claim's home that it waits for ties (`BehindTies`). If the line there waits for that claim, and holds a sweep whose other side was sent before it, that is a ring. The line stops waiting for a gtc that came after the sweep. In any other ring the sweep dies, and is tried again. See [820](../820-a-ring-through-a-tie.md).

**Test.** `rings` in `market`. Without the fix the waits take 2,050 ms, or 1,098 ms with the match.
