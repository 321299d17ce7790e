# KB37: a press on Cancel was lost while the page said "Cancelled."

**Who found it.** An independent test of the web page, in Chromium.

**How it showed.** Some seconds after a cancel the list dropped the keyboard's focus and ignored clicks for 0.6 s. The next Tab landed on another
order, and the message named none.

**Cause.** The whole list was disabled while its rows moved, and a disabled control loses the focus.

**Fix.** Nothing is disabled. Rows stay while the keyboard is in the list. A tap on a row that has just moved is still not taken, since it may have
been meant for another, but the page now says so. Each cancel's message names its order.

**Cost.** None.

**Test.** "the keyboard keeps its place in the list of orders, and a cancel names its order".
