# clients-page-saves-no-certificate: no certificate could be saved on a private network

**Who found it.** A second independent test of the clients and connectors.

**How it showed.** With a pass the explorer showed the fill, and had nothing to save it with.

**Cause.** A link cannot carry a pass, so it was dropped, and nothing took its place. No test ran the page on a private network.

**Fix.** A button fetches the certificate with the pass, and saves it.

**Cost.** None.

**Test.** `private.test.js`, which founds a private network and verifies the saved file.
