# An edit was told that it lacked funds which had come

**Fixed.** A reading of the rules found it.

**How it showed.** An edit at full size lacked the funds for what was picked while it waited. Those funds then came, but a reduction had named the edit, so its group could not place it again. It was answered `insufficient_funds`.

**Cause.** The answer gave the book's reason, which goes by the funds on arrival.

**Fix.** If the funds are there, it says `contended`.

**What stays.** An edit that its group places again has the turn of that moment. Its size is not known until its old offer's fills have ended, and to hold the line for a fill in doubt would close the market for 10 s.

**Test.** `one_that_cannot_be_placed_again_is_not_told_that_it_lacks_funds_which_have_come`, in `market`.
