# A read of the time that failed kept cancels from being sent

**Fixed.**

**Found by** reading, in a search for cancels that are not sent.

**How it showed.** Shown on toy brokers. A new client whose reads were shed as overloaded sent no cancel, though brokers keep room for those. One group that was out of reach kept a whole batch from all the others.

**Cause.** `line_up` failed as a whole if any group did not tell its time.

**Fix.** If brokers shed the read, a cancel goes by the machine's clock. A batch sends each cancel that can go, and its other actions get `SubmitError::HeldBack`.

**Test.** `crates/client/tests/cancels.rs`.
