# Trials on format 4

Throwaway code and measurements from before format 5 was designed. Each page says what was measured and what only reasoned.
The patches have a design's timing and not its safety. They apply to `e491091`, but for the last two.

| Page | About |
|---|---|
| [full-size.md](full-size.md) | Format 4 on 40 machines |
| [between-sites.md](between-sites.md), [one-room.md](one-room.md) | A taker's wait, with each change's gain in a trial on the real code |
| [load-and-time.md](load-and-time.md) | Overload, long runs, rejoining, and 1,000 peers |

| File | What it is |
|---|---|
| `one-room.patch` | A switch in the environment for each change in one-room.md. |
| `between-sites.patch`, `between-sites-runs.txt` | The five steps of between-sites.md, and every run. |
| `masks-model.rs`, `carry-model.rs` | Exhaustive models of steps 3 to 5, with planted bugs. |
| `marks.py` | A model of appeals with no ballots. |
| `window.patch` | A replayer that limits orders before it signs them, and can give them client ids. |
| `x25519.patch` | A TLS handshake at about a sixth of the cost. |
| `broker.rs` | The HTTP API, run by a firm that holds no seat. |
| `both-legs-model.rs` | Models of one sync for each commit, and of acks with both legs at once. `rustc -O --edition 2021` builds it, and it runs for 90 s. |
| `probes.patch`, `drop-copy.patch` | For `b46d470`: each of format 2's additions turned off, and the shadow ledger dropped. |
