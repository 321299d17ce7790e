# Watching a network

**Problem.** A group that was down showed on its partners only once a fill with it failed. The metrics had no help texts, and no alerts came with them.

| To show a partner that is down | Verdict |
|---|---|
| Count the links to it | Misses a group that is paused, or has no quorum. |
| A heartbeat on each stream | Costs every idle pair of groups commits, for good. |
| A certified read at each scrape | Chosen. It adds no timer, and costs nothing unless someone watches. A scrape takes 3 s while a partner is down. |

A test scrapes a real peer. It fails if a metric has no help text, or if the alerts or the dashboard name one that does not exist.

**Checked by hand.** `promtool` 2.42 passed the config, the rules and `alerts-test.yml`. Grafana's foundation SDK parsed the dashboard.

**Not checked.** No Grafana server or container engine was at hand. So the dashboard has not been seen, and the container file has not been built.
