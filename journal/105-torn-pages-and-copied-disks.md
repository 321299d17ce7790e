# Torn pages and copied disks

## A sync that rewrote its past

The log wrote whole pages past the page cache, and repeated the unfinished last page with each new batch. A power cut in that write could tear
a vote that had been synced and sent. This was found by reading. The test that now spoils the whole page of the last write would have lost three batches.

| Option | Verdict |
|---|---|
| Start each batch on a page (chosen) | Writes no more bytes than before. It costs space. |
| Start it on a 512-byte sector | This machine's disk reports 512 logical and 4,096 physical bytes, so the page could still tear. Not built. |
| Write the unfinished page to two places in turn | Reasoned to halve the space for small batches, but recovery must merge copies. Not built. |

Both ways of writing were timed with a script of direct writes and `fdatasync` on a prepared file, 600 interleaved syncs each, at a load average of 16 on 32 cores:

| Mean batch | Repeating the page: p50 / p99, µs | Bytes a sync | A page each: p50 / p99 | Bytes a sync | Space |
|---|---|---|---|---|---|
| 400 B | 181 / 781 | 4,491 | 175 / 664 | 4,096 | 10.2 times |
| 1,200 B | 179 / 932 | 5,277 | 176 / 1,024 | 4,096 | 3.5 times |
| 12,000 B | 195 / 783 | 16,022 | 196 / 1,278 | 13,912 | 1.2 times |

The script leaves out one cost: files fill sooner, so more are prepared in the background until pruned ones are reused. History now skips to a page after each sync too.

## Pages that only the cache has

After a failed sync Linux calls the pages clean, and a restarted peer would read them back and believe them. A start now reads what was left open with `O_DIRECT`, and never appends to it.
No automatic test can fail a sync. By hand, we zeroed a block of a history file in the image under a loop device: the cached file's hash did not change, and the start dropped the block.
That run also showed a mistake. The block after the hole was kept, so the replay of the log, which only appends, left a gap. All that follows a torn write is now cut off.

## Noticing a restore

| Option | Verdict |
|---|---|
| A note beside the key file | The systemd unit makes that directory read-only. |
| One stamp file with its inode | A tool that replaces only changed files keeps it. |
| A fingerprint in each log file's name (chosen) | The file is renamed anyway, so it costs no write. |

The fingerprint hashes the file's inode and birth time, which a new copy changes, and the status time of `identity`, which a copy over the old files changes. A false alarm,
as after `chown`, only makes the member wait for all three others. A snapshot of the volume keeps all three values, and still needs the operator's `doubt`.

The test forks a shell, and other tests then found their directories locked: a child shares the lock until it execs. The store now unlocks, and does not just close.
