# fix-short-admit-window: a short admit window refused every request

**Who found it.** An independent test of the FIX gateway.

**How it showed.** With `admit_window_ms = 6000` each order and mass cancel was refused as malformed after 9.5 s.

**Cause.** The gateway always set the admit-by time 15 s ahead. The Rust client and the HTTP API each had their own cap at half the window.

**Fix.** `Timings::admit_within` is that cap, for all three.

**Cost.** None.

**Test.** `a_request_fits_a_short_admit_window`.
