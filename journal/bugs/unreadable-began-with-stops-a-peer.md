# An unreadable `began-with` keeps a peer from starting

**Fixed.**

**Found by** a tester, with `ledger9-unreadable-began-with-stops-a-peer`.

**How it showed.** With one bad sector under that file, an upgraded member exited at every start, though it had checkpoints of its own by then.

**Cause.** The file is new in format 8, and was read outside the code that deals with read errors.

**Fix.** A start waits 5 s for the error to pass, and then takes the file as empty, as it is for a member that upgraded on its mates' word. Rows that rest on it are fetched again.

**What it costs.** Those 5 s at each start, and the member cannot show the export to a mate that missed the upgrade.

**Test.** `an_unreadable_note_of_the_last_upgrade_stops_no_start`.
