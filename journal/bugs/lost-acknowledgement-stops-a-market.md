# One lost acknowledgement stopped a market

**Fixed.** A tester found it in [the new probes](../1870-after-a-stall-of-the-hub.md), with `book11-lost-acknowledgement-stops-a-market`. No release had it.

**How it showed.** A cut lost only the acknowledgement of a keeper's large reply. Every sale was still `group_unreachable` 90 s after the healing.

**Cause.** A probe leaves out a message of over 2 KiB. Its reader lacked nothing, and so said nothing, since only a numbered message called for an acknowledgement. The first form of the probe always had one, and its tests were not extended when that changed.

**Fix.** Every probe is acknowledged.

**Test.** `a_probe_with_no_message_is_acknowledged_if_nothing_is_lacking` in `commit`.
