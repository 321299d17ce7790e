# The page signed whatever its broker had prepared

**Fixed.**

**Found by** reading the code.

**How it showed.** With a transfer added to the draft of a cancel on its way to `/v1/prepare`, the page signed both.

**Cause.** It encoded orders itself, but of a cancel or reduction it checked only that the bytes named the network.

**Fix.** It checks that the request has its owner and exactly that action, and builds the message to sign itself. It still lets the broker date a cancel, which then needs no read that could fail. No other client or example calls `/v1/prepare`: the manual's uses `harbourline prepare`. The call stays for those who run their own broker, since no server can keep its caller from signing unread bytes.

**Test.** "the page signs no other request than it has asked its broker to prepare", in late.test.js.
