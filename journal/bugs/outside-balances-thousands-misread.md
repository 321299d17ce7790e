# Opening balances were founded a thousand times too small

**Found by** a test from outside, with files as people save them.

**How it showed.** In a file with commas between its cells, `250.000` became 250.00 EUR. So did an unquoted `250,000` in a row that left out its last column, a note. A founding cannot be corrected.

**Cause.** Two guesses. A file with commas was taken to come from where a point starts a fraction. And a row with no more cells than its header was taken to be well formed.

**Fix.** Neither is guessed any more.
- An amount whose point could part thousands needs `--decimal-mark`, whatever the file's separator and the asset's decimals.
- In a file with commas, a row is refused if the cell after its amount starts with a number. Dates and references such as `7-A1` pass, and so does an amount that was quoted with its comma. The option does not lift this, since it says nothing of where a cell ends.

**Not chosen.** Learning the mark from the other rows: a file that is pasted together from several firms' lists has both kinds. A warning: it scrolls by above the hash, and the result is for good.

**Cost.** Some sound files are refused, with the line and the way out: `1.250` BTC with no option, or a customer number straight after the amount.

**Tests.** Rows of `what_could_be_misread_is_refused_with_its_line` and `every_way_of_saving_gives_one_result`, in `operator/src/balances.rs`.
