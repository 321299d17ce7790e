# A hot member's memory

## The problem

The largest peer was to need no more than `bc3b83e`'s. On 40 machines the hot members of that release peaked at 274 to 317 MB, and ours at 299 to 310. One that fell seconds behind reached 477.

`heaptrack` found 39 MB live in a member that had 91 MB resident, at a fifth of the peak. The largest live item was other groups' streams, kept for 10 s in case a fill went to the panel.

A profile of page faults blamed the tables of signature batches for a third of all new pages. That was a false lead: a large, short-lived block only touches first what small blocks later use in part.

## Options

Three seats of the hot group each ran another allocator in the same run, and took turns over three runs. The figures are ratios to mimalloc as it was, at 14,000 actions a second on a shared machine.

| | Memory | Processor time | The ledger's thread |
|---|---|---|---|
| snmalloc | 0.98 | 1.00 | 0.95 |
| tcmalloc | 0.88 | 1.00 | 0.98 |
| **mimalloc with pages a quarter as large** | 0.86 | 1.02 (0.96 to 1.11) | 1.02 |
| Huge pages | 1.22 | 0.97 | 0.91 |

We had expected an allocator that is built for freeing across threads to gain, since a tenth of the time is in `malloc`. None did. That time is the first miss on a cold block, which its user would take otherwise.

Smaller pages need no new library, only a line in `.cargo/config.toml`. Streams are now kept for 3.75 s, and for 10 s only after an appeal.
With both, a hot member had 104 to 110 MB where it had 119 to 128.
On 40 machines in one room, the largest peer then had 249 and 254 MB, against 299 and 297 for `e491091`. `bc3b83e`'s figures above are from slower machines, an hour earlier.
**Between sites it had 413 and 389, against 321.** We did not trace that. A spread group keeps a copy of its ledger, to undo a wrong guess.

A member that lags still decodes each block as it joins the DAG, however far its ledger is behind. We take that for the 477 MB, and left it.

## Huge pages

On a quiet machine they took `room-bench`'s `hub` load from 73 / 144 and 86 / 194 ms to 54 / 109 and 71 / 141. That did not repeat: two later pairs gave 74 / 124 and 76 / 127, against 78 / 144 and 76 / 131. They cost memory, and [on 40 small machines](193-small-gains-each-by-itself.md) they lost three pairs of three.
One more run there, with no reserve, was within the noise. So they are a setting, `memory.huge_pages`, which is off.
