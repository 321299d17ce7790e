# Ask before calling an offer cancelled

**Problem.** An answer listed own offers as cancelled that could still trade (entry 247). The outside checker saw it, and had been loosened.
J7 keeps such an offer open for the delay. So nothing that is said sooner can call it cancelled: either something waits, or it says less.

These options were weighed by reading the code. Only the last was built.

| Option | Verdict |
|---|---|
| The maker group holds its grant until the offers can be reserved | The certificate waits, and others' offers stay reserved meanwhile. An order in several fills keeps the line, while the end waits for the claims behind it: a ring. |
| The home holds `Completed` for the maker group's word (entry 247) | Every client would be right unchanged, and so would a saved file. But that record also frees the escrow and lets a gtc rest. A fill that the panel has decided would have no answer until a partition healed, and stops would wait with it. |
| Only rename the list | True, but a released program would keep offers in its books that are gone. |
| **The client reads each offer's fate, which already waits for the close** | Chosen. No record, message or commit changes, and a partition gives "ending" after 5 s. |

An offer that has ended with nothing filled was closed. For one that has traded, its receipt or its history says whether that was all of it.

**Costs.** An order that meets no own offer pays nothing. One that does returns a delay later in Rust's `answer`, the command, HTTP and Python, after one to three reads for each offer.
FIX reports each offer's own `Closed`, so it takes `prompt_answer`, and does not wait.

**Limits.** A saved certificate can only say "ending". An offer's size is private, so a broker with no pass leaves an offer that has traded under "ending", though it has ended.
The fate could carry the size, which would be a change of format and would publish it. Thousands of offers may not all be read in 5 s.

**The checker.** It holds a broker's `own_offers_cancelled` to the old rule, that each has a `Closed`, and now also asks that this came before the answer. The record's own list must still end, by a close or a whole fill.
Its other loosenings:

| Check | As loosened | Now |
|---|---|---|
| The switch | The longest delay of any market in the network | That of its own group, and no sooner than that either. The 3.5 s hold is allowed only in a troubled time, since the record does not show which claims waited. |
| A replacement's size | `counted` at most what traded | Exactly what traded, and it is placed only if nothing was reserved |
| A replacement that is not placed | Any empty receipt | It has closed its old offer, completes with nothing, and has a reason that the record bears out |
| Cancel-all | Passed over every empty receipt | Only over such a replacement |
| Old forms | Refused if older than form 5 | Unchanged. That is stricter than before. |
