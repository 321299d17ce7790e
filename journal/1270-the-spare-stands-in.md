# The spare stands in

**Problem.** [One slow machine](1100-forty-machines-on-the-standard-load.md#what-stands-in-the-way) of the hub's three set the network's capacity while the fourth rested. [The last trial](1064-a-slow-member.md) gave the spare the slot but no route, so two members did the work of three.

## Who is slow

| Sign | Verdict |
|---|---|
| Late blocks | Three members keep in step, so a delay shows as half of itself, within an allowance that grows with commits. It stays, for members that stop or lie. |
| Who signs last, as in 1064 | Dropped on paper. The last voter decides a hop *before* its mates, so a slow loop or disk signs first. A liar can also make another member late. |
| **Each member's own account of its queues, sync and ledger** | Chosen. It has no wait for others in it, and a false one can cost only the liar's slot. |

The bar was first a quarter above the next member. Equal members then changed places in a third of the simulator's surges, and once on 40 machines as the load began, which cost 3 s at a p99 of 1,800 ms. It is now a half, and must hold for longer when all are slow.

A member that is out has less to do, and may only seem quick. So its term is 16 s, and four times as long at each relapse. **Not built:** letting it become the resting spare for good. That never flaps, but it loses the layout with a member at each site.

## Routes

The spare and the member that is out change places in one table, which every role reads. That replaced warnings that closed a route, the rule that ignored misleading ones, and a slow disk's own test for standing aside. A warning needs two members, where one did. Another group's warning no longer rations that member's questions, since it may only be slow.

That alone left the simulated hub with a quarter to a third more bytes to send. With three sites the spare shares one, so a partner's third word comes a hop late. A few words then missed their two commits, and each miss had that partner's streams ordered twice for 10 s. Words now count over four commits, a certificate waits a round longer, and a miss just after a change of slots is not held against the partner. On 40 machines `words_failed` fell from 13,619 to 1,377, in one run each.

## Figures

A taker's p50 / p99 in ms. In the simulator (`standing_in::figures`), between sites and from 2 s into the fault, without the faulty member's own clients. Each is one seed, and neighbouring seeds differ by a fifth at the p99.

| One hot member | Before, at 425 kB/s | Slots and routes only, at 425 | With the words, at 500 |
|---|---|---|---|
| Sound | 659 / 1,035 | 620 / 897 | 511 / 754 |
| At half speed | 1,699 / 3,302 | 1,271 / 2,159 | 596 / 1,411 |
| Paused | 1,937 / 3,587 | 1,049 / 1,857 | 576 / 831 |
| Killed | 1,155 / 1,857 | 880 / 1,333 | 537 / 753 |
| Syncs of 200 ms | 1,585 / 2,779 | 1,134 / 2,043 | 710 / 1,019 |
| Syncs of 60 ms | 945 / 1,433 | 1,035 / 1,647 | 832 / 2,003 |
| Equivocates | 2,188 / 5,863 | 891 / 16,741 | 933 / 2,254 |
| Delays | 2,228 / 5,074 | 1,962 / 3,753 | 592 / 906 |
| Forges | 1,378 / 16,014 | 2,148 / 4,931 | 665 / 1,185 |
| Censors | 1,343 / 2,356 | 1,214 / 1,991 | 733 / 1,010 |
| Replays | 1,139 / 2,550 | 1,557 / 7,495 | 746 / 1,162 |

The last column has quicker processors, so compare it only with its own first row. Nobody was refused there. At its speed the words' changes alone took the median at half speed from 667 to 584, and with a kill from 617 to 556. All three columns had the bar at a quarter.

On 40 machines at the peak, with two busy loops on a hub host for 12 s, one run each: 1,206 / 6,332 with 11,600 takers refused before, and 707 / 1,880 with 704 refused after. That build also had [previews](1063-previews.md). The change of members cost 3 s at up to 2,700, and the following seconds were as calm ones. With no fault it was 724 / 1,206 before and 763 / 1,665 after, by the needless change above. With previews, and two hub hosts that lost 0.48 and 0.22 of a core, it was 1,096 / 2,146.

## What gained nothing

- Sending streams again to the spare at once: the backup senders already do.
- Judging in 0.3 s in place of 0.5.
- Pulling brokers back from their detours when the spare takes over. It made private streams repeat records.
- A least gap between rounds, since with two holders at one site gaps can be 80 ms and nothing in turn: 3 to 6% off the p99 when idle, and nothing under load.

## What is left

The aim was a p99 within 1.25 times the calm one from 2 s on. The simulator meets it for a pause and a kill, and misses it for half speed, slow syncs and most lies.

- **The change itself takes 2 to 3 s** at the peak: finding out, the spare's handshakes and first blocks, and the backlog. How much of that is its cold cache of sealers was not measured.
- A third of the takers have up to three more long hops while the spare is at another site than the member that is out.
- A member that censors all but the ordering keeps its slot between sites, since its mates never use it as a gateway.
- A liar can still delay its blocks to one mate and complain of it, [as before](352-uneven-sites.md#the-cost). That mate now loses its route too.
- There is one spare, so two slow hosts of four still set the pace.
- Forty machines moved 38 to 69 routes in a run, in groups of every size. How many of those moves were in the start's first seconds is not known.
