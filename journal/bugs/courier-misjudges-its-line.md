# A courier misjudges its line, and never leaves it

**Partly fixed.** Testers found all of these on real peers, with real TCP and UDP. One lost packet gives a link a courier for good, and in each case that does worse than TCP would.

| Script | How it showed | Cause | Test, in `courier` |
|---|---|---|---|
| `stress7-lost-packets-leave-a-link-narrow` | After five losses of 60 ms, a quarter of takers failed while processors idled. | A burst cut the window to 0.7 of what was in flight, and it regained 10 kB a second. | **Fixed:** `the_window_is_soon_back_after_bursts_of_loss` |
| `outside7-longer-route-stops-trade-on-lossy-links` | At 1% of loss, a route that got 40 ms longer failed 97% of takers for 40 s. | `Route` keeps the least round trip for up to a minute, and takes the rest for a queue. With a queue, every loss cuts the window. | `known_issue_a_longer_route_chokes_a_link_that_loses_packets` |
| `group7-limited-udp-stops-trade-for-good` | Behind a firewall that allows 10 Mbit/s of UDP, trade stopped for good. It did not in every run. | The window shrinks to fit the limit. Nothing compares the two ways. | `known_issue_a_courier_keeps_to_datagrams_that_are_rationed` |
| `group7-reordered-datagrams-slow-trade-for-good` | With up to 2 ms of jitter, orders took two to four times as long for good. | A report's gaps count as lost at once. | `known_issue_datagrams_that_pass_each_other_count_as_lost` |

**The fix of the first.** A round trip with no loss and next to no queue adds a quarter to the window. With that rule the script passed three times in three, in the trial that proposed it. It needs six quiet cores, and was not run again. On 40 machines without AVX-512 the rule gained nothing beyond the noise. Its share of a full line beside Cubic has not been measured.

**The others** were not tried. Mending them one by one would add guesses to our own loss detection and congestion control. The better way is to take those two whole from a published algorithm, keep the parity, and have a link leave its courier when TCP would do better.
