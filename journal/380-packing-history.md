# Packing history

## The problem

A member of the busiest group gained 86 bytes for each action in the network under format 4, and about 93 under format 5: over 300 GB a day at the peak. The aim was 43.

## The floor

We counted the distinct strings in 16.7 MB of such a member's commits, from six assets at 10,000 actions a second. They hold 39,400 of its own actions, or about 88,000 of the network's.

| What cannot be worked out | Bytes for an action in the network |
|---|---|
| Requests' signatures | 18.3 |
| The salts of sealed requests | 4.9 |
| Keys, once each | 7.7 |
| Ids of other groups' orders, and of older ones | 2.3 |
| Random numbers of cancels | 1.3 |
| Prices, sizes and times (an estimate) | 4 |
| **All** | **38** |

So the aim was close to the floor. Going lower means dropping signatures, which every audit and dispute needs. In blocks of 1 MiB that can be read alone, keys and ids that come again add 6.

## Options

Bytes for each of the group's own actions, and MB of commits a second on a core that ran zstd at half its usual speed (`--example compression`).

| | Block | Six assets | The 40 machines' busiest, with its warm-up | In | Out |
|---|---|---|---|---|---|
| zstd, as before | 256 KiB | 212 | 164 | 340 | 1,700 |
| zstd | 4 MiB | 199 | | 340 | 1,600 |
| Tight | 256 KiB | 143 | | 26 | 110 |
| **Tight** | **1 MiB** | **120** | **101** | **40** | **100 to 150** |
| Tight | 4 MiB | 109 | 91 | 38 | 120 |

On real peers of two assets, files of 67.2 MB became 37.2. **That is 0.55 to 0.62, or about 52 bytes for an action in the network. The aim was missed.** Blocks of 4 MiB would give 48,
but reading one old commit would then take 30 ms, against 8 now and 0.2 before. A quiet group gains only a tenth, since its commits are mostly signatures.

The tight coder splits a record into numbers and strings, and knows no field's name. So a record can gain fields with no change to it. For each kind of place it picks two predictions, such as
"the number three after where this id last stood", and states them in the block. Ids follow from their requests, and the hash in a Ready from the `Filled` near it: 16 and 9 bytes for an own action, by count.
Telling a long list's numbers apart by the sizes of the four before took the second column from 106 to 101. Three quarters of what is left is strings, and no one field is over a ninth of the rest.

A coder with a rule for each record might gain another 5%. It was not built, since every change to a record would have to be carried through it for good.

## Why afterwards

Packing with its check takes about 0.17 of such a core at the peak, against 0.02. The busiest members' cores are the network's limit, so new commits still go through zstd.
The scrubber already wrote files again to thin them, and now packs them as it does, on a thread of the lowest priority. On saturated cores half the files were still waiting after four minutes.
A run of 20 s closes no file or packs none, so it shows neither the cost nor the gain, and takes 1.4 times `bc3b83e`'s disk as before.

All four members run the same coder, so a fault in it would spoil every copy. Each block is therefore unpacked and compared before it is kept, and stored packs of two formats are in the tests.
