# What testers found in the last fixes

Two testers each had half an hour with the fixes that follow `d631d1ef`. **They found eight bugs, each in one of those fixes.** So a fix of the book or a watch should be taken to have a bug until somebody has tried it. The fixes of those eight have had no tester.

Three recorded loads with faults, of about 50,000 actions, failed no check on money or on a sweep's priority. Three upgrades from 0.7.0 under load and cuts left no escrow over.

## Leads that are open

- **Sweeps are refused for long after a step in latency.** After a step to 400 ms each way, over half were `overloaded` for the whole 25 s, at five requests a second. 0.7.0 refused none. A link's distance grows by only 1 ms a second, so that may last minutes. `finds/book11_far.py 400` shows it.
- **A reduction that has waited in a cut leaves out what it freed meanwhile.** One from 10 lots to 4 said that it had released none. Its size and the balances were right.
- **The last sale's lower fee goes by the free balance.** So a seller who keeps its other funds in escrow, or elsewhere, can avoid about a step of size in fees with each sale. That is by reading.
- **A switch goes by a round trip that one stall can leave too long,** and may then count as short. That is by reading.
