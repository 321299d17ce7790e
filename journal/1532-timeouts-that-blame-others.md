# The timeouts that call a peer or group absent, slow or late

[1840](1840-every-timeout-and-what-it-starts.md) has since followed each through the code, and corrects the last three tables.

A timeout is dangerous if its remedy adds work where the lateness came from, since the next then fires too. This lists each, what it starts, and what stops that from spreading. The first table was measured ([1530](1530-slow-is-not-out-of-reach.md), [1531](1531-appeals-wait-for-the-slow.md)). The others are from reading the code's constants and the manual. **Bold** marks those that can still make others fire.

## Between ledgers

| Timeout | It starts | Why that does not spread |
|---|---|---|
| No progress for 500 ms (R2) | A probe of 8 messages | More follow only if the probe alone is acknowledged, which shows a loss. |
| Acknowledgements are late (F6) | Refusals of new takers | It only takes work away. |
| No new acknowledgement for 2 s, or a message of 10 s (F6) | Books go down, senders go alone, appeals begin | Own stalls and backlogs do not count, and one acknowledgement ends it. **A true stall of the hub still brings it a burst of marks, Decideds and saved bids as it wakes.** |
| A fill's deadline, 2 to 3.5 s (F3, F4) | A GiveUp or Refused to each participant | The fill fails alone. A sweep tries again for 3 s at most. |
| No outcome after 2.5 s, or a pair's after 1 s (P1) | An appeal to every group | It waits for slow groups. **All that reach their latest time appeal,** so the refusals above must keep fills younger than that. |
| An appeal has no quorum after 1 s; turns of 2 s (P2, P4) | The next mark | Only for appeals that have begun. A group that is out of reach is not asked. |
| A fence has no answer for 2 s (D10) | The end goes on | It sends nothing, and puts no book down. |
| No ruling for 4.5 s (D18) | The sender decides alone | Own stalls do not count. Takers are refused long before. It puts the books down, and so sheds load. |
| An order comes 4.5 s late, or 2 s after a silence (D17) | The books go down, and ask every 500 ms | Any answer ends it, and nothing begins that wait anew. |
| A pick fails twice (D17) | The same | It slows a loop that would otherwise spin. |
| A race's winner is undecided for 4.5 s (D4); a fill is 2.5 s old (S1) | An answer: `contended`, or in doubt | Only the client can add work, by trying again. |
| A sweep's picks are 2 s old with no Open, or an order has waited 2.25 s for them (D15) | The lots are freed, or the order ends | Nothing is sent again. |
| Pins are unconfirmed (T8) | Questions every 400 ms, and warnings | One small message to each group, and only in a lease's last 30 s. |
| An upgrade has drained for 8 s (V2) | The export | It happens once. |

## Within a group

| Timeout | It starts | Why that does not spread |
|---|---|---|
| A round's last block is late | A complaint of 0.5 to 16 s | The others stop waiting, which shortens rounds. A loaded group tolerates more. |
| A round or a certificate is overdue (G7) | The spare wakes | **A fourth member doubles the group's messages, and load alone wakes it.** It did in nearly every run on forty machines. |
| A member adds half as much again as both others (G9) | The spare takes its slot, and after 0.8 s its route | It is relative, so a group that is slow as a whole blames nobody. Relapses wait four times as long. |
| A member's own blocks are late | The valve holds new work back | It takes work away. **It also refuses load that could be carried.** |
| History is not given within 2 s | It is asked for again | The stripes and their rate are bounded. |

## Between peers

| Timeout | It starts | Why that does not spread |
|---|---|---|
| A group's message has no acknowledgement, within 600 ms a turn | The other members send it too | At most three copies. **But it goes by the message's age, so a slow group gets them just when it is slow.** |
| A route is silent for up to 3 s | Requests go by the next, three times in all | Repeats are dropped before the ledger, and the window still bounds them. **They cost the slow group their checking.** |
| A peer misses its pings | Its route closes | Pings to it back off to 4 s. Its load moves to another member. |
| A group has answered a broker nothing for 1.5 s | Refusals say `group_unreachable`, until 2.5 s after | Only the reason changes. |
| A request waits 0.5 to 3 s at a broker | A refusal | It takes work away. |
| A member gives no history for 1 to 4 s | The next is asked | One at a time, and a late answer counts. |
| TCP has no acknowledgement for 2 s | The link is dialled again, 20 ms to 1 s apart | The kernel acknowledges, so a busy process does not fire it. |
| A courier's parcel is not reported | One piece again, and then TCP | It backs off to 32 s. |

## Clients

| Timeout | It starts | Why that does not spread |
|---|---|---|
| An answer takes 1.5 times the 90th percentile | A copy through another broker | Copies come out of a budget. |
| A broker is silent for 4 s, or a feed is 0.5 s behind | Another broker | Dials back off to 2 s. |
| No room within 1.9 s | A refusal before signing | It takes work away. |
| A group is silent for 3.5 s, or 9 s | The wait is explained, or ends | The caller decides. |
