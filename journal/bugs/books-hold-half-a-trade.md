# A day's books hold half of a trade

**Fixed.**

**Found by** running a brokerage on format 6.

**How it showed.** The close fell after a trade's time, and before one of its groups had settled it. The exports showed the EUR paid and no BTC, and the statement dated both rows before the close.

**Cause.** Format 5 gave each trade one time, and statements use it. An export still went by the times of commits, which differ between a trade's two groups.

**Fix.** An export counts each trade at its own time. It waits for a watermark past the close, adds the trades that settled late, and takes out those that a partner's fast clock dated ahead. While an earlier fill is in doubt it fails, and says since when.

| Option | Verdict |
|---|---|
| Date a statement's rows by their commits | The two would agree, but the books would still hold half a trade. |
| List the unsettled legs beside the balances | Needs the same search, and leaves the sum to the reader. |
| Move the trades, and put only their records in the file | The sum is the supply with or without a trade, so `verify` would pass a file with one taken out. |
| Move the trades, and put in every commit that could hold one (chosen) | `verify` still shows that nothing is left out. |

Those commits run from the close, less the watermark's greatest lead, to the first watermark past the close. With only the export's own read for that, a file that was made 200 commits late held 206 of them, and in a busy group would grow by megabytes a second. So the ledger leaves a watermark in every 64th commit, as an ordinary reading that history keeps. An export of format 6's history still holds all commits up to the upgrade.

**What it costs.** The file has those commits' private records. A balance can be negative, if its owner passed on proceeds that a fast clock had dated after the close; the statement's rows sum to the same.
A fee keeps the time of its commit, since its payee's history has no trade to date it by. Both its sides are in one asset, so it is never held by halves.
Files from before still verify, and `verify` says under `not shown` that they leave out trades under way.

**Test.** `exports_at_one_time_hold_a_trade_in_both_assets_or_in_neither`, which also takes each certificate out in turn, and `an_export_that_is_made_long_after_its_time_holds_few_of_the_commits_since`.
