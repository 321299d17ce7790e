# Restart time

## The problem

[06](06-gentle-checkpoints.md) estimated a hot member's restart at 45 s and 1.2 GB, for 100 MB of state. Nobody had timed one.
All figures here are from real peers on a shared 32-core Xeon with one disk, which other work also used. Each peer's admin
socket was asked for its phase every 50 ms from the start of its process.

    harbourline replay gen:assets=2,traders=1200000,rate=16000,fills=3600,resting=3000000,seconds=150,warmup-rate=70000

That left a 44 MB checkpoint and about 250 MB of log after it, which is nearly the most that the ratio allows.

## On its own disk

One member started alone on a copy of its directory, on two cores, with nothing in the page cache.

| | Until the replay ends | Peak memory |
|---|---|---|
| `5e4ca25` | 8.5, 6.9, 6.9 s | 783-786 MB |
| `19b6871` | 6.7, 5.6, 5.9 s | 467-469 MB |

So the estimate was three times too slow: replay runs at about 45 MB a second, not 14. By proportion, 100 MB of state takes
at most about 14 s, and half that on average. Part of the gain in time is the ledger's own, from the same days.

- The log is read a megabyte ahead, and opening it holds one file at a time. The peak is now the state itself.
- A checkpoint notes the first segment that it leaves uncovered. Files before that are not read. This directory was written
  before that note existed, so the table does not show its gain.
- Rounds are executed when their certificates come up in the log, by when later blocks vouch for their inputs. A member that
  had been killed often checked up to 24% of its inputs again before, and 2.5% after, apart from the shortest replays. The first
  run had fewer cores, so not all of that need be this change.

The profile is flat: the ledger takes about 40%, allocation 20%, and decoding 10%. A second thread might save a third, and was
not built. The lever that is left is `checkpoint_ratio`, which we left at 6, because checkpoints show in a busy group's tail.

## It does not grow with history

One member was killed every 20 s for 0.5 s, under the same load with 400,000 resting offers. Its time until it signed again:

| History, MB | 31 | 85 | 112 | 220 | 247 | 386 | 413 |
|---|---|---|---|---|---|---|---|
| Since a checkpoint | Short | Long | Short | Long | Short | Long | Short |
| Seconds | 0.7 | 2.8 | 1.1 | 4.8 | 1.0 | 7.5 | 1.2 |

It is a sawtooth. The teeth grow because this load's state does: the ledger remembers recent answers, and the book deepens.

## On an empty disk

With `seconds=135,fault=wipe,window-at=105,window=2`, one member of each group came back empty while the load went on. One run each:

| | Until it signs | Inputs executed | Peak memory | Takers' p99 afterwards |
|---|---|---|---|---|
| `09dbfdf` | 27 and 29 s | 930,000 | 595 MB | 2,638 ms |
| `93eb2ea` | 5.4 and 5.8 s | 120,000 | 842 MB | 36 ms |

We had expected it to fetch the checkpoint. But the others' logs still reached back to the start, so it was given all of
that, and wrote it and its history to the disk that everybody shared. Syncs took half a second; other work may have added to
that. Even with the checkpoint, it would have had up to six times the state left to execute.

A checkpoint is now offered whenever it spares more log than its own size, and a member that would still be far behind makes the
others ask for the next one at once. It goes on with the log meanwhile, so nothing waits if the group cannot order a checkpoint
without it. That was why [24](24-recovery.md) rejected checkpoints on demand. A liar can feign the need, so it works once in five
minutes. The price is memory, since the chunks and two states are held for a moment, and a longer gap in that member's history.

A member on its own disk could jump in the same way. We did not do that: every restart would leave a gap in its history.

## Sixty at once

On 40 small machines at the peak, one member of every group came back empty at the same moment. The takers' p99 in the next 5 s was 216 ms in one run,
and 675 in a slower build. A third run, on busier hosts, gave 1,956 with 5% of takers refused. We took it for the cost of serving checkpoints. But the hot
group's commits went from 25 to 200 ms before its own member had connected. Every machine was starting a peer or two, each of which takes a whole
core to load its opening balances and then to catch up. So it is a cost of sharing machines, and we left it. A process cannot take back a priority that it has given up,
so only the loading could have been made gentle.
