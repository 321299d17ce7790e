# A network that was half upgraded had no panel

**Fixed for the upgraded groups. Open for those that still run format 5.**

**Found by** an independent test of the operator's tools.

**How it showed.** Two of four groups had upgraded, and traded with each other. When one was paused, the other kept a new fill's locks for as long, though it reached three groups of four.

**Cause.** A quorum counts all founding groups, but only those of one's own format answer a mark.

**Fix.** An upgraded group opens and joins no fill until it has the notices of a quorum (V4). It still takes offers, cancels and transfers, and matches what has crossed once the quorum is there.

**Cost.** Until then the upgraded groups do not trade, even with no fault. In the release's own upgrade, their clients could only cancel until over half had switched.

| Other options, not built | Why not |
|---|---|
| Groups of format 5 answer the marks of format 6. | Format 5 exports no case, so each would forget its answer as it upgraded, and could then give the opposite one. That splits a fill. |
| The same, and an upgraded group abstains on each fill that opened before its home knew of that upgrade. | It is safe, and refuses nothing. But a fill that is in doubt while the rest upgrade loses its panel for good, and so do those from the seconds in which all switch together. |
| A quorum of the upgraded groups alone. | Two participants may count different groups as upgraded, and their quorums need not meet. |

**What is open.** The released program goes on trading when too few groups are left for its panel. An upgraded group cannot stand in. Its rows are the same whether or not it once accepted the absent partner's mark, and a mark to abort does not say when its fill opened.
That is the argument for [a fill that crosses an upgrade](upgrade-keeps-locks-until-the-partner-follows.md).

**Tests.** `market` `upgraded_groups_trade_only_once_they_have_a_panel`, and on real peers `groups_that_upgrade_early_end_their_fills_and_serve_their_traders`. `known_issue_the_last_groups_of_the_old_format_have_no_panel` is expected to fail.
