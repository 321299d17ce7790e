# Acknowledgements on frames

## The problem

On small machines [packets are nearly half of all processor time](192-the-account-on-slow-machines.md). By `ss`, a quarter of the segments that a replay sent had no data.
Linux acknowledges small segments as soon as a read empties the socket, though a frame often goes back a moment later.

## Options

- **Turning off `TCP_QUICKACK`.** Not tried. The kernel resets it, and an [earlier trial](trials/README.md) found that every second small read is acknowledged.
- **Datagrams.** Not built. They need their own resending, congestion control and encryption.
- **Peeking** (chosen), as in that trial. A read of up to 4 KiB from a peer leaves the bytes in the socket. They are discarded after the next write, before the next read, or on closing. A socket with under 64 KiB of buffer reads plainly.

## Result

Bare acknowledgements for each segment with data, on loopback, clients' connections included:

| Load | Before | After |
|---|---|---|
| 9 assets, 2,500 actions a second | 0.31, 0.30 | 0.16 |
| 20 assets, 1,200 a second | 0.37 | 0.33 |

That is 11% and 3% fewer packets. A link that is quiet for 40 ms is acknowledged by the kernel's timer all the same.

It costs one more system call for each read. Loopback packets are cheap, so any gain in time needs real machines, and was not measured.
