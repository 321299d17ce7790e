# Who may end an own offer

**Problem.** A key that was granted only in BTC [closed its owner's bids in EUR](bugs/key-ends-offers-in-another-asset.md), by selling through them.

| Option | Verdict |
|---|---|
| Refuse a key's order unless it is granted in both assets | Not built. It ends every bot that only sells. |
| Pass over the offer, and let it stay | Not built. A gtc's rest would cross the book, and the trade would look like a jump to every check of priority. |
| Put the signer in each leg of the `Open` | Not built. A certificate holds the `Open`, so no released client could read its own fill. |
| In a match, any key's order gives way itself | Not built. It changes O6 for keys with both grants. |
| The home announces signers in the outlook that goes ahead of a claim | **Chosen.** No client reads that message, and groups of two formats open no fills. |

A sweep carries its request, so it needs no announcement. In a match the newer order may be the other group's, so the home also lists each owner's keys that may cancel there. Asking only when two own offers meet would have taken a further exchange, with the book crossed meanwhile.

A claim that has traded up to such an offer is marked as cut short. Its next claim is refused, so a gtc ends in its answer and never rests across the book.

**Cost.** An offer has 112 bytes in memory, up from 104. A granted key's ioc, fok or take sends one more record of about 30 bytes, in the same commit. A match tells the other group 10 bytes of each of its owners' trading keys.
Offers from format 5 count as the owner's own, which matters only if two rest across each other at the upgrade.
