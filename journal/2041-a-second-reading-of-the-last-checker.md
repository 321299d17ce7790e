# A second reading of the last checker

The author of `record10-check` loosened these after false flags. Another reader compared each with `record9-check` and the manual. The FIX and JavaScript judges have no predecessor.

| Loosening | Does the manual bear it out? |
|---|---|
| An edit made in an outage ranks by its arrival. | Yes, D16. Its book must be down both when it comes and when it runs. |
| A sweep that has waited may be behind later entries. | Yes, D15. It only gives a flag the name of ORD2's, which still fails a run. |
| After a bar, `nothing_to_cancel` does not mean that the order is over. | Yes, O17. |
| A bar explains `cancelled_first`. | **Only if it came before the order** (O17). That is now required. |
| A cancel of a refused edit may get `duplicate`. | Yes, O9, but **it passed whatever order that named.** It must now be an offer before that edit. |
| A fok's trades are summed whatever their leg numbers. | Yes. A fok has one limit, and a fill's legs are not those of the request. The sum is still exact. |
| A FIX cancel reject ends a pending state. | Yes. It carries OrdStatus, and what is live is still compared with history. |
| A JavaScript cancel of an ended order need not say what filled. | **Only if it says nothing.** Any number passed, which hid [a false 0](bugs/late-cancel-says-that-no-lots-filled.md). It must now be null. |
| A proof of claims may fail for an order that never rested. | Yes, but **any call passed with those words.** It must now be such a proof, of such an order. |
| An edit that was placed too small adds up with the count in its answer. | Yes, D12. EDIT7 holds that count to what has traded, though only from above. The Python judge checks the final one. |
| A sale may pass a bid whose switch was due, and not break F9. | Yes, D13: it must not trade with that. It still gets the known issue's flag. The check does not ask whether that switch covers the bid, so another session's excuses it too. |

The second reader made one change of their own, which nobody else has read. The answer to an edit that was placed too small now [counts what others took of it](bugs/short-edit-is-answered-as-resting.md). The judge requires just those lots on top of the listed trades.

One run of 12,148 actions with 11 faults was judged by the stricter checks. Of those, only the cancel's raised a flag.
