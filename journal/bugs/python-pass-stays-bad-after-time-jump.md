# Python went on signing passes that had ended

**Found by** an independent test of the clients (`python-pass-stays-bad-after-time-jump`).

**How it showed.** On a private network, a running client's clocks missed 25 minutes, as in a paused virtual machine. For up to a minute it could not read, cancel or stop: each call raised `Unavailable` with `bad_pass`.

**Cause.** After `bad_pass` the client signed a new pass from the same estimate of the groups' time. Only the survey of members renewed that, once a minute.

**Fix.** After `bad_pass` the client asks the groups anew, and dates that broker's next pass by the answers that have come since. If none comes, the old estimate serves, so a lying broker cannot leave it without one.

**Cost.** A round of up to five reads for each refused pass.

**Test.** `clients/python/tests/test_passes.py`.
