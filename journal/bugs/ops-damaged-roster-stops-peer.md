# ops-damaged-roster-stops-peer: an empty roster file kept a member down

**Who found it.** An independent test of the operator's tools.

**How it showed.** A member with a whole disk did not start.

**Cause.** Any fault in that file was fatal, though a peer can learn all of it again.

**Fix.** A peer or FIX gateway renames a damaged file to `.damaged`, says so, and starts with none. A command still fails, and names the file.

**Cost.** Such a peer starts as one with no roster file does.

**Test.** `a_damaged_file_keeps_no_server_down`.
