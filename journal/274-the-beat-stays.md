# The beat stays as it is

With [masks](270-masked-parts.md) and [one sync](271-one-sync-for-a-wave.md) a wave costs less, and under the heavier load hosts were only 60% busy. So a shorter beat might have cut the wait for a wave to start.

A taker's p50/p99 in ms in one room, in three alternating rounds at `af788a7e`. That build has the masks and the one sync.

| Setting | 36 peers, 5,000 actions a second | 16 peers, 16,000 a second |
|---|---|---|
| Defaults | 42/103, 43/82, 44/82 | 67/123, 69/142, 65/141 |
| `tempo.gain=4` | 40/104, 41/88, 43/82 | 58/145, 59/166, 62/155 |
| That, and `tempo.least_beat_us=3000` | 39/92, 44/93, 42/86 | 55/120, 63/147, 64/147 |
| `tempo.busy_beat_us=24000` | 41/78, 46/81, 40/70 | 62/127, 70/135, 63/127 |

A lower gain costs 10 to 25% more processor time, and gains nothing in the p99. The lower cap gives 0.91 of the p99, which is within this machine's noise. The defaults stay, and the cap is the one to time again on many machines.
