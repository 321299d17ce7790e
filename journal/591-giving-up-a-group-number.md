# Giving up a group number

**Problem.** A founder approves one newcomer for each number, symbol and key, for good. Two assets that are proposed at once get the same number. If the founders then split, neither gets a quorum, and both symbols stay reserved. An independent test showed this on real peers, with 500 ms between the groups.

An approval cannot simply be taken back. An over-faulted founder may have told one ledger "TIN" and the others "ZINC", so a founder that sees a split does not know that nobody has admitted TIN.

| Option | Outcome |
|---|---|
| Free the symbol on seeing a split. | With 4 founders and a quorum of 3, one ledger may have admitted TIN as group 4 while the others admit it as group 5. |
| Free it once more founders are against it than could all be lying. | It needs 3 of 4 against, and the usual split is 2 and 2. |
| Let a founder change its word, and count changed words only if all agree. | Two founders that change towards each other both see agreement, on different assets. Allowing changes only towards a higher number mends that. But a founder whose first word was the winner has promised nothing, and may have admitted the loser. |
| **Give the number up, by all.** | Chosen. |

These were reasoned, not built.

A founder that sees that nobody can reach a quorum under a number says so, and from then on admits nobody there. When all have said so, no sound founder has admitted anybody, and other groups hear only from founders that have. So the approvals are dropped, and the number is never used. A founder now speaks only once under a number, or a split could be seen that a later word would undo.

The word is a `Newcomer` message with no symbol. Format 5 ignores that, where a new kind of message would have stopped its stream during an upgrade. A founder repeats the word to each that it hears it from, for those that have upgraded since.

**Costs.** It needs every founder in reach. Each split uses one of the 256 numbers. If an over-faulted founder tells two stories during a real split, a founder that gave up never admits the winner.

**Two numbers for one symbol** were [mended later](bugs/two-numbers-for-one-symbol.md).
