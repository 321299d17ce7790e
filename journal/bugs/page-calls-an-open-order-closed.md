# The page called an open order closed

**Found by** an independent test of the clients.

**How it showed.** With over 500 orders, one that newer ones pushed off the first page was marked Closed, and could not be cancelled. It then traded.

**Cause.** Every row that a read lacked was closed, though the read was only a first page.

**Fix.** The page reads on until it has passed each row that it shows as open.

**Cost.** More pages are read while such a row is open.

**Test.** "an order that newer ones push off the first page stays open until it ends", in `late.test.js`.
