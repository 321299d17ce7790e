# A network that was half upgraded had no panel

**Fixed in format 7,** by [exporting the panel's cases](../901-a-panel-that-outlasts-formats.md). What follows is of the upgrade from format 5 to 6. A network of format 5 now upgrades with a stop.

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

**What stayed open then.** The released program goes on trading when too few groups are left for its panel. An upgraded group cannot stand in. Its rows are the same whether or not it once accepted the absent partner's mark, and a mark to abort does not say when its fill opened.
That is the argument for [a fill that crosses an upgrade](upgrade-keeps-locks-until-the-partner-follows.md).

**Tests.** In the ledger, `two_upgraded_groups_trade_at_once_and_the_others_are_their_panel`, `groups_that_come_from_format_5_trade_only_once_they_have_a_panel`, and `the_last_groups_of_the_old_format_keep_their_panel`, which was an expected failure. On real peers, `the_groups_that_have_upgraded_are_the_panel_of_those_that_have_not`, which timed out before the fix.
