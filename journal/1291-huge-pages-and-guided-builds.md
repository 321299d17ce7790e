# Huge pages, the allocator and the guided build

## Huge pages

They took [4% off a hub](1100-forty-machines-on-the-standard-load.md) in one pair of runs on 40 machines, and were off because they cost [a fifth more memory](359-a-hot-members-memory.md). Most of that memory is quiet peers', which gain nothing: with all 88 peers on them, three runs took 11 to 17% more in all, and 21 to 46 MB more on the largest.

So a member of a spread group now asks for them once it has had eight large commits in 2 s. The allocator already marks its memory for them, so a host needs no tuning unless it says `never`. Pages that were touched before stay small until the kernel joins them.

In one room they once [lost three pairs of three](193-small-gains-each-by-itself.md), and we had blamed a reserve of memory that has since gone. They lost again, so they are never taken there, whatever the setting. These are 16 peers on one virtual machine, at 60,000 actions a second:

| Three alternating pairs | Without | With |
|---|---|---|
| A hub member's cores | 1.246, 1.234, 1.176 | 1.200, 1.164, 1.193 |
| A taker's p50 / p99, ms | 502 / 1,196; 356 / 653; 258 / 466 | 513 / 1,497; 566 / 1,829; 351 / 547 |
| Actions refused | 814, 53, 3 | 4,211, 11,565, 9 |

Between sites that one pair is still all the evidence.

## The allocator

It is 9.5% of a hub's samples here, and a third of that is one load from a block that has left the cache. [A trial](trials/hub-machine/allocator-prefetch.patch) prefetches the next free block after each allocation.

| One seat of each group ran it | That seat | Its two mates |
|---|---|---|
| The allocator's share, in the quote's group | 8.2% | 9.7%, 9.9% |
| In the book's | 7.9% | 9.3%, 9.1% |

That is 1.5 points in one run, for assembly that leans on the allocator's insides. [Twice as much was turned down](331-our-own-arithmetic-and-allocator.md) before, so it is not in the program.

## The guided build

`scripts/train` ran loads with shared sealers, and mostly public accounts. Three of its five are now the standard load. It ran to its end, with conda-forge's `llvm-tools` 22, and a release built from its counts passed six audits.

**Its gain on today's code is not known.** We built `timing`, a release with the old counts and one with new ones, and ran each three times with [`cost`](trials/hub-machine/cost). The machine's host gave it 11 of its 32 cores, so all twelve runs were overloaded, and the later ones did better whichever program ran. [426](426-a-guided-build.md) found 0.86 for quiet groups and 0.89 for a hub, against a plain release.

The counts in `.cargo/` were not renewed. A function that changes loses its counts, so that is the last step before a release.
