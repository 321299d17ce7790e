# The page gave no notice of a fill in an outage

**Fixed.** A tester found it by reading.

**Cause.** When its stream of fills failed, the page began a new one at the present. The tables were right.

**Fix.** It resumes at the failure's `resume`, or the last trade's `cursor`. If history no longer has that, it starts at the present.

**Test.** "a fill in an outage gets its notice afterwards", in `page.test.js`.
