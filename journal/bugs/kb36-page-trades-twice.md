# KB36: the page's guard against repeats let an order trade twice

**Who found it.** An independent test of the web page, in Chromium.

**How it showed.** A late answer was erased after 60 s, seen or not. `.2` and `0.2` counted as different orders. A retry in a second tab deleted the
record that the first tab needed. After each, the next press bought again.

**Cause.** The guard went by the time of the answer, by the number as typed, and by one record that all tabs shared and any could delete.

**Fix.** The 60 s start when the trader first touches a tab that shows the answer. Each tab notes that for itself, and the shared record stays for a
day. Numbers get their leading zero.

**Cost.** A trader who comes back after hours and enters the same order presses twice.

**Test.** "a late answer that nobody has seen still guards…" and "a retry in one tab leaves another tab its guard…". An older test let the guard lapse
with nobody there; it now touches the page first.

**Tried or considered.** Counting from when the tab is visible would fail a trader who has left the desk.
