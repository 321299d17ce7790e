# A cancel fails in a cut, though its group's brokers are listed

**Open, and not traced.** A tester found it with `reach8-cancel-fails-though-its-groups-brokers-are-listed`.

**How it showed.** BTC was cut off from the other groups, and a maker reached all 16 peers by URL. It listed its orders in all assets, and its cancel of an ask then failed with "no broker reaches the group".

**Cause,** guessed from the timings. The read of another asset moves the client to a broker on the far side. It then tries the others at about one a second, and gives up after 9 s.

**Test.** None.
