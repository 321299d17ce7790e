# A mistyped order id exited with 1, and not 2

**Fixed.** No release had it.

**Found by** the command line's tests, once `cancel` and `reduce` also took a client id. Their argument became free text, so a bad id was found only after connecting, and exited as a failure does.

**Fix.** With no `--in`, the id is checked first, and a bad one is a mistake in the command's use again.
