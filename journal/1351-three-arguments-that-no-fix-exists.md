# Three arguments that no fix exists

A wrong answer may stay open only with an argument that someone else has checked. This is that reading, by one who wrote neither the arguments nor the code. It was done on paper, with no run.

| Case | The two runs that look alike | Verdict |
|---|---|---|
| [A stranger's cancel by the id of a retry that never arrived](bugs/cancel-of-a-retrys-id.md#a-retry-that-never-arrived) | That retry, and a lost first try of another order | It holds while an id hides its client id, which privacy needs. The answer says only that this id is barred, which is true. |
| [A fast clock's cancel after a new grant](bugs/new-grant-revives-a-cancel.md) | That cancel, and a right clock's after the grant | It holds for a cancel that cites nothing. O5 and O8 cannot both be kept there, and O5 now says so. That is narrower than its words in 0.6.0, though not than what 0.6.0 did. |
| [A switch that format 6 armed misses a newcomer](bugs/watchdogs-switch-misses-joined-asset.md) | An arming for all assets, and one that names the same assets | It holds, since format 6 signs and stores the same bytes for both. |
| The same, for a key with no grant in the newcomer | | It is no wrong answer. The key has no right there, and the call warns of it. |
| The same, while half of the founders are down | | **Not shown.** It is a wait, and stays an open bug. |
