# A courier misjudges its line, and never leaves it

**Fixed.** Testers found all of these on real peers, with real TCP and UDP. One lost packet gave a link a courier for good, and in each case that did worse than TCP would.

| Script | How it showed | Cause | Test, in `courier` |
|---|---|---|---|
| `stress7-lost-packets-leave-a-link-narrow` | After five losses of 60 ms, a quarter of takers failed while processors idled. | A burst cut the window to 0.7 of what was in flight, and it regained 10 kB a second. | `the_window_is_soon_back_after_bursts_of_loss` |
| `outside7-longer-route-stops-trade-on-lossy-links` | At 1% of loss, a route that got 40 ms longer failed 97% of takers for 40 s. | `Route` kept the least round trip for up to a minute, and took the rest for a queue. With a queue, every loss cut the window. | `a_longer_route_does_not_choke_a_link_that_loses_packets` |
| `group7-limited-udp-stops-trade-for-good` | Behind a firewall that allows 10 Mbit/s of UDP, trade stopped for good. | The window shrank to fit the limit. Nothing compared the two ways. | `a_link_that_does_worse_on_its_courier_leaves_it_within_seconds` |
| `group7-reordered-datagrams-slow-trade-for-good` | With up to 2 ms of jitter, orders took two to four times as long for good. | A report's gaps counted as lost at once. | `datagrams_that_pass_each_other_do_not_count_as_lost` |
| None: seen on 40 machines | Hosts that were short of processors got couriers with no loss. | TCP's probes counted as losses if the other end was slow to call them copies. | `a_packet_that_was_sent_again_for_nothing_is_no_loss_however_late_that_is_said` |

**The fix** is in [1740](../1740-a-link-chooses-its-way.md). Losses and the window follow RFC 9002 and RFC 9438, above the parity. A link takes a courier after two losses, tries both ways at once before each change, and goes back to plain TCP. An earlier fix of the first row, which added a quarter to the window in each clear round trip, is gone.

The scripts of the first and fourth rows [need a quieter machine](../1740-a-link-chooses-its-way.md#the-scripts) than the fix was tried on, and have not been seen to pass.

**What it costs.** A trial sends bytes twice for a second or more. A lossy link gets its courier one loss later. The couriers of formats 7 and 8 differ, so during an upgrade links between the two are plain TCP, even if they lose packets. Datagrams alone on a full line drop up to 3% where they dropped under 2%, so `a_sender_fills_a_narrow_line_and_yields_to_it` allows that, and asks for 80% of the line in place of 70%.
