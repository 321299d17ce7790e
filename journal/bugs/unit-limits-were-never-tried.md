# No test ran a peer under the example unit's limits

**Found by** an independent test of the operator's tools, whose upgrade failed in a read-only folder. That fault is mended.

**Cause.** Every test let a peer write anywhere.

**Fix.** The peers of every stored network now run with no privileges and no environment, and can write only their data directory. They start, upgrade through each format, trade and stop so. The unit and the container allow that much, and a /tmp.

**Not tried.** systemd itself, its filter of address families, and a container engine.

**Test.** Those of `released` in `cli`, through `confine`.
