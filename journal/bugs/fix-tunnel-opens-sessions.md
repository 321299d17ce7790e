# Behind a tunnel, a FIX session needed no password

**Found by** reading the manual and the code.

**Cause.** A password was required unless the gateway listened on loopback. The manual advises a TLS tunnel, and behind one the gateway listens there. So whoever reached the tunnel could trade under a SenderCompID, and so could any local user.

**Fix.** Every session needs a password. The one exception is a test network on loopback, as with `harbourline dev`.

**Considered.** Letting in a local process of the gateway's own user, who could read the keys anyway. A tunnel may run as that user.

**Test.** `only_a_test_network_on_loopback_does_without_passwords`.
