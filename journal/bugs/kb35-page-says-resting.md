# KB35: the page said that a filled order was resting

**Who found it.** An independent test of the web page, in Chromium.

**How it showed.** An order whose answer came late was filled, and entered again. The page repeated "resting in the book" beside no open orders.

**Cause.** A stored answer was worded as a fresh one.

**Fix.** A late answer is worded in the past. When it is repeated, the page reads the order's fate, and says whether it is open now or that this is
not known.

**Cost.** One more read on such a repeat.

**Test.** "a late answer that nobody has seen still guards, and says what is true now".
