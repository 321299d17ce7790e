# Who serves the trading page

The page sealed its orders, but had both its code and the keys for its seals from its broker. A lying broker could serve other keys or other code, read an order, and jump it. These were weighed on paper:

| Idea | Why not |
|---|---|
| Verify the locks in the page | The broker serves the check too. |
| A static page from another host, which verifies in JavaScript | A third verifier of headers, rosters and handovers to keep right, and one more party to trust. |
| The trader's program serves the files, passes calls on to a broker's HTTP API, and checks the locks | Every other answer, such as "it never ran", would still be one broker's word. |
| The trader's program runs the whole API | Chosen. |

The API was already an ordinary verifying client of its own peer. `harbourline page` runs the same code with a client that dials the network, so it needed no new check and no new call. The page also gains
the client's turn to another broker. `harbourline dev` starts one.

A broker still serves the page's other half, which shows markets. It has none of the files that sign or seal. Its one secret field is the fill explorer's pass, which is made for that broker.

**Cost.** One hop over loopback, and the verification of each answer on the trader's machine. A trader needs the program and a genesis file. The page still trades only with a test network's demo keys.

**Not tested.** No browser test has a broker forge a reading. The client's own tests do that, and the page's locks come through that client.
