# Fetching history by stripes

## The problem

A newcomer fetched one page at a time, which its donor unpacked and it packed again, and then rested that donor four times as long. A day of the busiest group's peak took it 26 hours in one room, and 50 between sites. The aim was 2.

## Options

| Option | Verdict |
|---|---|
| Copy whole files | Members end their files at different heights, so files from three overlap. Gaps in a file, the open file and the chronicle would still need the old way. |
| Several passes, each anchored by the chronicle | History then has many holes at once, and the retention and the rules for giving up would each have to follow. |
| Fetch stripes side by side, and take them in order | Built. Blocks travel and are stored as they are. What is believed, and when a member is ready, did not change. |

## Figures

One member of eight was wiped, with no load. Its group had 216 MB of packed history, from 3.7 million actions: 93 s of the peak. All shared four cores of a machine with a load average of 43 to 130. Times include the first seconds, in which pages grow.

| | Seconds | Hours for a day of the peak |
|---|---|---|
| One room, 24 stripes in 48 MiB | 7.5, 9.2 | 1.9, 2.4 |
| **One room, 16 stripes in 80 MiB** | 9.0, 9.0 | **2.3** |
| 80 ms to each donor, 24 in 48 | 13.8, 13.4 | 3.6, 3.4 |
| **80 ms, 16 in 80** | 13.3, 13.9, 13.0, 15.1, 12.9, 13.3 | **3.3 to 3.9** |
| The same, with 100 Mbit/s for all | 34 | 8.8, at 55% of the link |

**The aim was missed.** The check is the limit: 6.5 to 8.8 s of the newcomer's one thread, most of it unpacking by entry 380's speeds. A second thread would take a small machine's other core from trading. A donor spent about 1 s.
Between sites the first 4 to 5 s are slow too, which a real day would not notice. The copy is 8 to 15% larger than its source, since the ends of each stripe come in quick packs.

At 7,000 actions a second between sites, on those saturated cores, two early runs gave 9 and 10 hours, with history that was mostly not yet packed. The takers' p99 of a second rose from about 570 ms to at most 960 and 1,290. The effect on takers was not timed on separate machines.

## What did not help

- At first one late answer narrowed a donor's pace. We guessed that long turns of the event loops were keeping it narrow, and made it four in a row. That was the second of the two early runs, and no quicker.
- With 24 stripes of 4 MiB in 48 MiB, all stop half done and are finished one at a time. Giving them room did not show in these short runs.

Both stay, on reasoning alone.

## What a liar can do

It can make a stripe late, or have it fetched twice. It can also pack true commits badly, up to their plain size. The scrubber packs such a file again unless the liar's packs are tight ones.
