# Figures of `b46d470`, on one large machine

A **taker's wait** runs from the time that a marketable order is due to be sent until its client has verified the last
fill certificate. Waits are p50 / p99 in milliseconds. Signatures, TLS and disk syncs are real.

**This version has not been timed on separate machines, or at the full peak of 240 peers.** The figures here are for 96 peers at 30% of the
peak load, on one large machine that stands in for 16 small ones. The first release [ran on 40 machines](113-figures-of-the-first-release.md).

## Results

Each figure is the median of five runs. Each ratio is the median of this version over the first release, in five alternating pairs.

| | Taker | p99 ratio | Cancel | p99 ratio | CPU, µs an action | Ratio |
|---|---|---|---|---|---|---|
| One room | 56 / 107 | 1.22 | 37 / 76 | 1.19 | 1,178 | 1.19 |
| Dear sends | 82 / 155 | 1.19 | 52 / 97 | 1.15 | 1,485 | 1.12 |
| Three sites | 403 / 473 | 0.83 | 193 / 461 | 1.05 | 842 | 1.55 |
| 2% paused | 54 / 153 | 1.21 |  |  | 1,165 | 1.17 |

**Between sites a taker waits a sixth less than before. In one room it waits a fifth more.** The targets were a ratio of 0.7 for
takers, with cancels and CPU no worse, and **all are missed**. Peers also use twice the disk, and about one and a half times the memory.
Every action in all 40 runs was answered, and every audit passed.

Not measured for this version: runs of 10 minutes, a killed machine, a liar in every group, blind placement, and the most load that it holds.

## Where the wait goes

A median taker in one room, in a calm run. [`replay`](../docs/testing.md#replaying) prints this for any run, and for the slowest 1% too.

| ms | Route | Queue | Commit | Certify |
|---|---|---|---|---|
| The order, in the group that pays | 2.8 | 4.7 | 6.4 | 2.6 |
| Its claim, in the maker's group | 1.3 | 4.2 | 6.8 | 2.0 |
| The grant, back in the group that pays | 2.0 | 4.3 | 6.5 | 2.1 |

Another 5.2 ms go on reaching the broker and on the answer's way back. The tail comes from bursts, in which the processors fill and
each commit takes two or three times as long. Signatures are about a third of the work, and a commit waits for up to three syncs in series.
[Shorter batches do not help](112-pacing-is-a-flat-trade.md). [Sealing](../docs/protocol/sealing.md) added about 4 ms to the median in one
pair of runs. The rest of the loss in one room, and the extra disk, have not been traced.

## Method

Full release builds of `916db7a` and of the first release, `bc3b83e`, ran alternately on a 32-core AMD EPYC virtual machine. The first release had
only [the delay between sites](trials/site-delay.patch) added. Each of 16 hosts has six peers, their clients and two cores of its own. All share one disk.

```sh
for i in $(seq 0 15); do
  taskset -c $((2*i)),$((2*i+1)) harbourline replay \
    gen:seed=7001,assets=24,traders=200000,resting=30000,rate=12000,fills=2700,seconds=10 \
    --dir run/$i --report report.json --hosts "$(seq -s, -f 127.0.0.%g 1 16)" --host-index $i &
done; wait
```

The [load](../docs/testing.md) is skewed and bursty, and `replay` gives the busiest members quiet neighbours.

| Row | What is added |
|---|---|
| Dear sends | A preloaded library spends 150 µs of CPU on each send, about what one costs on small machines joined by tunnels. |
| Three sites | `--sites 3 --site-delay-ms 40`, so the sites are 80 ms apart. |
| 2% paused | `fault=pause,victims=two-percent,window=5,window-at=3` in the trace. The waits are those in the window, the moment of failure included. |

## Every pair

The first release's figures are in brackets. CPU is for all peers, their start included. Disk is the total after the run, and memory is the largest peer's.
*Stolen* is the processor time that other tenants took during the run; a run with more than a few seconds of it is slower for that.

| | Seed | Taker | Longest | Cancel | CPU, µs | Disk, MB | Memory, MB | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| One room | 7001 | 65 / 117 (50 / 99) | 153 (135) | 42 / 88 (32 / 64) | 1,199 (1,014) | 1,129 (579) | 143 (108) | 13 (3) |
|  | 7002 | 56 / 107 (44 / 85) | 144 (139) | 37 / 76 (29 / 64) | 1,178 (983) | 1,164 (593) | 142 (102) | 4 (0) |
|  | 7003 | 72 / 139 (43 / 77) | 189 (107) | 45 / 91 (28 / 57) | 1,137 (977) | 1,100 (591) | 142 (100) | 23 (0) |
|  | 7004 | 51 / 100 (45 / 86) | 130 (137) | 32 / 66 (27 / 56) | 1,150 (966) | 1,169 (588) | 145 (111) | 0 (0) |
|  | 7005 | 52 / 101 (44 / 83) | 145 (115) | 33 / 66 (27 / 56) | 1,179 (968) | 1,173 (581) | 143 (106) | 0 (0) |
| Dear sends | 7001 | 91 / 159 (82 / 150) | 215 (211) | 57 / 109 (51 / 105) | 1,485 (1,278) | 1,056 (493) | 148 (103) | 7 (13) |
|  | 7002 | 82 / 139 (67 / 122) | 165 (189) | 52 / 97 (42 / 83) | 1,485 (1,328) | 1,087 (531) | 138 (113) | 4 (0) |
|  | 7003 | 88 / 161 (67 / 116) | 208 (139) | 55 / 108 (42 / 77) | 1,473 (1,337) | 1,059 (520) | 144 (104) | 9 (1) |
|  | 7004 | 74 / 145 (65 / 122) | 210 (179) | 46 / 94 (40 / 82) | 1,461 (1,306) | 1,100 (530) | 139 (104) | 0 (0) |
|  | 7005 | 76 / 155 (68 / 123) | 221 (179) | 48 / 97 (42 / 85) | 1,491 (1,330) | 1,094 (529) | 140 (103) | 0 (0) |
| Three sites | 7001 | 401 / 472 (510 / 577) | 873 (1,100) | 192 / 466 (180 / 465) | 849 (553) | 882 (381) | 161 (108) | 0 (1) |
|  | 7002 | 403 / 478 (509 / 574) | 1,110 (879) | 194 / 455 (179 / 443) | 842 (544) | 900 (368) | 164 (114) | 1 (0) |
|  | 7003 | 404 / 473 (505 / 571) | 1,141 (1,147) | 193 / 461 (176 / 441) | 871 (526) | 835 (384) | 162 (108) | 2 (0) |
|  | 7004 | 397 / 470 (501 / 558) | 1,059 (1,075) | 189 / 447 (175 / 422) | 772 (505) | 849 (392) | 158 (102) | 0 (0) |
|  | 7005 | 407 / 489 (504 / 567) | 1,489 (1,065) | 194 / 494 (176 / 431) | 817 (522) | 877 (383) | 173 (105) | 0 (0) |
| 2% paused | 7001 | 55 / 122 (58 / 105) | 203 (205) |  | 1,198 (989) | 1,231 (595) | 165 (109) | 1 (14) |
|  | 7002 | 53 / 178 (53 / 134) | 269 (230) |  | 1,163 (1,011) | 1,202 (636) | 156 (118) | 0 (4) |
|  | 7003 | 58 / 122 (56 / 110) | 186 (150) |  | 1,184 (995) | 1,191 (601) | 168 (110) | 8 (14) |
|  | 7004 | 51 / 153 (45 / 86) | 239 (133) |  | 1,157 (1,006) | 1,242 (665) | 182 (120) | 0 (0) |
|  | 7005 | 54 / 174 (49 / 144) | 283 (247) |  | 1,165 (997) | 1,207 (660) | 170 (115) | 0 (0) |

In the paused runs, the 3 s before the fault gave a taker's p99 of 110 to 225 ms, and 109 to 228 for the first release. That has not been traced either.
