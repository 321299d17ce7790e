# What could still go before the release

**Problem.** The source grew by a tenth in a release that was to have fewer mechanisms. The guess was that deleted mechanisms had left dead code and copies behind. It was wrong.

| Search | Found | Done |
|---|---|---|
| Public names that occur nowhere else | Two constants and two functions | Deleted |
| Public functions that only tests call | About ten, which let tests look inside or set up a case | Kept |
| Fields that are only written | Counters in the status, and fields of old formats | Kept |
| Dependencies that a crate never names | 16, of which 11 pin a version, or serve an attribute or a test | Five deleted |
| Runs of six lines that stand twice | 340 pairs, 320 of them alike only in shape. Most of the others are signatures or lists of fields. | One list deleted |
| Settings that do nothing | `wave_gap` and `lazy_wait`, which the beat overwrites within 0.1 s of a start | Retired. A config that has them still loads. |

The searches go by name, so they miss an unused method that shares its name with a used one. They left out the clients.

Paxos's steps and `Ballot` stay, since histories and saved certificates hold them.

Two files were split by job: the repair pass, and a FIX session's trading. `verify/src/facts.rs` and `types/src/record.rs` are as long, but busy.
A function that moves gets another name, and so loses its [counts](426-a-guided-build.md) until the next training.
