# fix-empty-password-opens-session: an empty password let anyone trade

It also covers `door-fix-empty-password-lets-anyone-in`.

**Who found it.** Two independent tests, of the FIX gateway and of what strangers can do.

**How it showed.** With `password = ""` the gateway listened on every address, and a Logon with no Password traded with the firm's key.

**Cause.** The check asked only whether the setting was there, and a missing Password is hashed as the empty one.

**Fix.** The gateway does not start with an empty password. Its journals, which hold a private account's orders, are now readable by their owner
alone.

**Cost.** A config with an empty password must drop the line, on loopback, or give one.

**Test.** `a_session_that_others_can_reach_needs_a_password_with_something_in_it`.
