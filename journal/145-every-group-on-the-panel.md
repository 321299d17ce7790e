# Every group on the panel

## Problem

A pair's panel was 8 groups drawn by hash, with a quorum of 5. By calculation, with 20 of 60 groups cut off, 23% of the
pairs across the cut had no quorum, so escrow stayed locked on the larger side too.

## The quorum

Any panel smaller than the network has a partition that defeats it, so the panel is now every group. That puts every
over-faulted group on every panel. The old formula, ⌈n/2⌉ + 1, would then let any two split any fill, where before both had to be drawn. So
past 8 groups two quorums share at least three, and a tenth of all: 33 of 60. Two over-faulted groups now split nothing there.
The price is that six expose every fill, and not some. Up to 8 groups nothing changes.

## Saying which panel a fill has

These were only reasoned. The last was built.

| Where | Why not |
|---|---|
| A stream message, "my fills from number n on" | An over-faulted home could tell two sound partners different things under one Open, and their leg would have two panels. |
| A high bit in the fill's number | No decoder changes, but every trade id grows to 13 digits. |
| New kinds of Open | Doubles the kinds, and every match on them. |
| An empty list before the Open's legs | Old bytes keep their meaning, and Funded already names the Open's hash. |

## The cost of an appeal

The plan was to appeal once for all the late fills of a pair. That is a new agreement, about a set, and needs a new proof and a new certificate.
But the steps for fills that are given up differ only in their case. So the Paxos is unchanged, and the stream carries such steps as one
message, whatever the pair. First appeals wait for a whole half second, so that many fall into one commit.

One group opened 2,000 fills in 2 s with groups on the far side of a 33 to 27 split, in the engines' test network:

| | Its messages to the panel | Ended after | CPU of the whole test |
|---|---|---|---|
| One message for each step | 136,048 | 4.6 s | 1.4 s |
| Bundled | 1,128 | 4.6 s | 0.7 s |

The first row was a switch that turned bundling off, and was not committed. That network does not charge time for work, so the
equal times say nothing. My first count for bundles was 9,128, which looked like a failure: 8,000 were the group's records to itself.

Proposals to commit still go alone, and each Decided then encloses 33 acceptances. In a clean cut those are the few fills that were Ready.
A cut in one direction only can leave thousands Ready. That was not measured at 60 groups.

The model check runs the same proposer and acceptor, on panels of up to four. It does not see bundles. The engines' seeded runs and the simulator do.

## On real peers

One machine, shared with other work, one run each.

| Network | Cut | Longest lock outside the cut |
|---|---|---|
| 21 groups, 2,000 actions a second | 7 groups for 20 s | 3.8 s |
| The same | The busiest group for 20 s | 3.8 s |
| 2 assets | One for 15 s | 15.0 s |
| 2 assets and a witness | The same | 3.5 s |

A witness needed no code, being an asset with no supply and no market. Founding now says what a network of two or three lacks.
Nothing was run with 60 groups of real peers, or at the peak load.
