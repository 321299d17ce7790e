# The page mixed up two keys between tabs

**Fixed.** Found by a tester, who used the page in Chromium as a newcomer would.

**How it showed.** Unlock was left open in one tab, while another removed that key and imported a second. The first tab then stored the old key's pair as the unlocked one, so the page opened one account and backed up the other. An open Remove dialog removed the new key, and an open Deposit offered the old account.

**Cause.** A dialog acted on whatever the browser held at its press, and outlived the key that it was opened for. The unlocked pair was never compared with the kept key.

**Fix.** A change of key in any tab closes every dialog. Unlock and Remove also check that their key is still the browser's, for a tab that slept through the news. Each names its key. A stored pair is used only if it is the kept key's. "Acts for" is refused if every group says that there is no such grant.

**Cost.** None.

**Tests.** The first five in `page-keys.test.js`.
