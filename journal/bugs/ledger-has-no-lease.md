# A group that has missed two handovers takes streams from retired keys

**It is open.** It was found by reasoning about the clients' lease (entry 251), and has been shown only on a ledger in a test.

**How it shows.** Group X is cut off from most groups while G gives two seats new keys, which takes 15 minutes or more. G's two retired keys and a liar reach X, and sign stream messages.
X's ledger applies them, so its traders' offers can be filled against nothing. No client believes X's answers by then, but the fills stand.

**Cause.** A ledger judges headers by its pins, however old they are.

**A fix.** Every few minutes each ledger would ask the others for a digest of their pins, and drop all other stream messages unless over half had agreed within the gap. That costs a quiet network
59 messages from each group each time, and stops trade on the small side of a long partition. It needs a new stream message.

**Test.** `market` `known_issue_a_group_that_has_long_heard_no_other_takes_a_stream_under_its_old_pins` is expected to fail.
