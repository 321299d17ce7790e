# The hot ledger's cache misses

## The problem

One group has 40% of all actions and 80% of all fills, so its members set the network's limit. The aim was half of `e491091`'s wait under the `hub` load.
**This work does not reach it.** It takes 18% off the ledger, which is 5% of a hot member.

## The floor

A hot member spent about 6 µs in its ledger for each action of the network. That was a third of its time. Signatures were a fifth, and system calls a tenth.
By instruction, the ledger's samples sat on single loads: of an index's cell, a page's count, and the allocator's next free block.

A flat ledger with no fills, expiry or records takes 0.1 µs for an action of its own. Ours must also open a seal for about half of its orders (1 µs), and encode and hash each action's records (1 µs).
So we put the floor near 0.7 µs for each action of the network. Over half of the rest is fills, and no function there is over 1% of a member.

## Method

The machine was shared, and alternate runs of one build differed by a third. So the seats of one group ran different builds *in the same run*, and took turns.
Each then executes the same commits under the same noise, and the run shows that they give the same records. Four runs had 4 assets at 14,000 actions a second, on four cores.

## Each change

Nanoseconds in one hot member for each action of the network, by `perf`. Each row counts the functions that its change touched, with all changes in.

| Change | Before | After |
|---|---|---|
| A pledge's certificate is cut only for an appeal, a wide fill or a checkpoint | 215 | 19 |
| Prefetch before a stream's fills are paid | 278 | 125 |
| Prefetch before cancels have their turn, which is a commit after they were read ahead | 560 | 460 |
| The reading ahead itself: more of it, by prefetches and not by loads | 212 | 281 |
| Seals: ids are hashed together, and a checker keeps the envelope | 449 | 333 |
| Accounts' chains in one pass, with no cache of recent accounts | 317 | 255 |
| A batch's fates are looked up once, and stages are in a hash table | 114 | 58 |
| Keys and hashes are compared by words | 54 | 10 |
| Records are encoded and hashed in pieces, on spare cores | 565 | 661, half of it on those cores |
| **The ledger's thread** | **6,091** | **4,995** |
| The whole member | 18,502 | 17,660 |

Pieces cost more in all, for waking threads and moving records between caches. A peer with two cores has no such threads.
Two later changes were not timed by themselves: a tree for each shelf of a maker's offers, and prefetching a commit's requests before its answers go out.

On a quiet machine, `room-bench`'s `hub` load then gave takers 72 / 130 and 100 / 239 ms, against 92 / 182 and 102 / 248 for `e491091`. The second round lost time to the host.
With `--as-founded --client-ids`, a later build gave 68 / 122 and 71 / 151, against its own 73 / 144 and 86 / 194. That is within the aim of 1.2, but the rounds differ by more than that.
Such a network's ledger does take 1.24 times the processor time, where it took 1.45, in one pair each.

## Scans that grew with the backlog

On 40 machines, a late hub spent about a seventh of its ledger's time listing what its open fills could change. Any read set that off, even one of health or of locks, and clients ask for fates just when a group is late.
Those three now look only at their own fills. A read of a balance or a book still looks at every open fill, once in a commit. This was not timed again.

Expiry closed at most 1,024 offers in a commit, which could place more than that. At 36,000 quotes a second, a member grew to 1,540 MB in place of 910. A commit now closes one more for each of its actions.

## Larger blocks while commits are quick

At 80,000 a second on two assets, takers waited in queues while the cores were idle. Three blocks of 128 KiB a round carry about 15 MB a second, which is just that load. [Small blocks](18-ten-times-the-load.md) are for a group that is short of time, so a block may now be four times as large while commits take under 60 ms.
Under `hub` that gave 78 / 134 and 75 / 123, against 78 / 144 and 76 / 131, which is within the noise. At 120,000 a second both builds collapsed, with 64,000 refusals against 148,000, in one run each.
On 40 overloaded machines between sites, fixed blocks of 128 KiB, 512 KiB and 1 MiB had 18,700, 3,500 and 11,900 takers refused, also in one run each.

## Not built

- **Markets in parallel.** With two assets at 80,000 a second on 32 cores, the ledger's thread was busy for a quarter of the time, and the loop for 0.63. The serial ledger is not the limit, and a maker's one balance ties all its markets together.
- **One entry and one receipt for a whole batch.** Remembering actions is 2% of a member, and every client would have to follow.
- **Requests that keep their bytes.** Encoding them again is about 1% of a member.

The target of 200,000 a second is not shown. The run at 80,000 had a taker's wait of 374 / 915 ms, with none refused. At 160,000, which gives a hub its share of the target, the replayer fell 7 s behind and the run collapsed.
At 120,000 it was 3 s behind, while the hub's loop was busy for 0.57 of the time and its ledger for 0.24. In these runs each member is also broker for an eighth of the load.
