# The page does other than it showed

**Fixed.**

**Found by** an independent test of the page in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| The Deposit dialog promised a checksum, and showed lower case. 15 of 20 one-character slips were paid to accounts that nobody holds. | `calls` wrote accounts as plain hex. | It writes accounts with their checksum in all its answers, and not only the client's own, so that they still compare equal as text. `unfinished` relies on that. |
| The form showed a worst price of 60,600, and the order filled at 90,000. | The core priced it anew after the page's questions. | The page signs an ioc with the size and limit that it showed at the click. |
| An edit was signed after Back. | Closing a dialog did not stop a `submit` that was waiting for the book. | An edit or a payment asks whether its dialog is still open just before it is sent. |

**Tests.** "an account is shown with its checksum, so a slip in it is refused" in `calls.test.js`. "a market order keeps to the worst price that was shown, though the book moves during a question" and "Back stops an edit that still waits for the book" in `page.test.js`.

**A point that marks thousands.** Where a comma marks decimals, the page read `60.000` as 60, since it also takes a point. It now refuses a number that can be read both ways, and shows and fills in its own with a comma. Refusing every point would have stopped `0.5`, which many there type. **Test.** "where a comma marks decimals, a point that may mark thousands is refused".
