# Cycles outside the ledger and the signatures

## The problem

At the peak, the hottest member's machine used about 165% of a core out of 186%. Outside the ledger and signature arithmetic, its
profile showed 10 points in history and the index, 22 in that member's event loop, and 21 in five resting spares.

## Counting

The simulator's `costs` test gives counts for an action. It leaves out sockets, TLS and the store. Instructions below are callgrind's,
for that test's two loads together, in a development build unless a row says otherwise. None of these changes has been timed by itself on 40 machines.
Frames, syncs, signatures and bytes sent are the same before and after each.

| Change | Of what | Before | After |
|---|---|---|---|
| The loop hands the index each commit's fingerprints | Work for a commit | Read, decompress and decode: 3.4 points of the index's 4.4 | 8,000 instructions on the loop |
| zstd -3, with matches from 5 bytes and 32,768 slots | Instructions for 13 MB of history | 656M | 425M |
| Stop decoding a stream's extract once it is urgent | Instructions for an extract | 27,000 | 4,500 |
| Read its acknowledgement from the envelope's first bytes | The same | 3,600 | 1,000 |
| The sampler remembers what an extract held | The same, once certified | 26,500 | 1,300 |
| The DAG is a sorted queue, searched from its newest block | Instructions to try a decision | 2,300 | 1,100 |
| Count complaints in one pass | Instructions, optimised, 15 times in a turn | 494 | 140 |
| Decode a block's head once, and gather heads only while resting | Instructions for a broadcast | 18,900 | 15,100 |
| Keep the streams' next timer | Walks over all links | 53,000 | 950 |
| One buffer for an extract's records, one for a client's frame, and small proofs on the stack | Allocations for an action, busy; quiet | 138; 1,040 | 125; 1,036 |

One buffer saves no instructions in decoding, only allocations. A part cut from an extract now keeps all of that extract's bytes alive.

## Compression

History repeats whole keys and ids, and the rest is nearly random. A larger table finds more of those repeats, which pays for longer strides
and for not coding the literals. These are one replay's files, with 8 assets. The format is unchanged.

| Level, least match, table bits | Instructions | Size, hottest group | Size, a quiet group |
|---|---|---|---|
| 1, as before | 656M | 49.3% | 47.8% |
| 1, keeping the compressor (0476df5, removed) | 652M | 49.3% | 47.8% |
| -1 | 540M | 49.6% | 49.0% |
| -2, 6, 15 | 448M | 49.2% | 48.9% |
| **-3, 5, 15** | 425M | 48.3% | 48.5% |
| -3, 6, 15 | 395M | 49.5% | 50.0% |
| -4, 5, 16 | 397M | 53.4% | 53.1% |

## Wrong guesses, and what is left

- A new compressor for each block looked wasteful, and costs under 1%.
- A quiet turn has no one large cost. Ticking an idle role is cheap, and the rest is spread over dozens of functions. At 200 actions a second,
  an action takes over 40 turns, 20 frames and 40 checks, so fewer rounds would gain more than cheaper turns.
- The client's poll spends 97% of its instructions signing, or checking and reading answers. It was left alone.
- Each of these was at most 0.3 points, and stays: encoding an input again for its block and for its check, the copy of a commit for
  history, and the copies between TLS and a frame. Removing the last needs rustls's unbuffered interface.
