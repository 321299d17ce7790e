# KB38: smaller untruths of the page

**Who found it.** An independent test of the web page, in Chromium.

**How it showed.** An old certificate stood under a new record's number. The last result stayed when the trader changed. An order known to have done
nothing blocked its re-entry. The outage message cut off "it will not run twice". The id that Trades showed was refused by the Record box. On a phone
a tapped certificate loaded out of sight.

**Cause.** Each panel kept what it had until something better came, and Trades showed the fill's id while it linked to the record's place.

**Fix.** The explorer clears at once, and scrolls into view on a tap. The result clears with the form, and a late one names its trader. A refused or
unfilled order guards nothing. The warning comes first, in a taller box. Trades shows the place.

**Cost.** None.

**Test.** "on a phone a tapped trade comes into view…", and parts of the two tests of KB36. The box's height has no test.
