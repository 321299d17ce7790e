# Client ids that look alike

## The problem

A deposit was [paid again](bugs/id-that-looks-alike-pays-again.md) under an id with a no-break space. Lists of bad characters had been extended twice already. Every way to look alike had to be covered, with no answer that calls an unpaid transfer paid.

## Options

| Option | Verdict |
|---|---|
| Only ASCII | Complete, but refuses `Müller` and every id in another script. |
| Normalise to NFKC | Misses a Cyrillic `а`, an en dash and a minus sign. |
| Unicode's skeleton (UTS 39) of every id | It equates `0` with `O`, `1` with `l` and `I`, and `m` with `rn`. A counter in base 62 would have its payments swallowed as repeats. |
| The skeleton of only the characters that are not ASCII | A Cyrillic `І` becomes `l`, and so misses the `I` that it looks like. |
| **ASCII stands for itself. Other ids go by their skeleton, and are refused if that is ASCII.** | Chosen. No id of one kind can then look like one of the other. |

Two ids with one skeleton need not mean the same: Katakana `カ` and the ideograph `力` have one. So an action is a retry only if its id also has the same *spelling*, which evens out spaces and accents alone. Otherwise it is told that the id is used, and by which action.

At first the skeleton was taken of the whole of such an id, which [confused its ASCII characters](bugs/ascii-characters-of-two-ids-are-confused.md). Now it is taken of each other character alone. Where several ASCII characters share that skeleton, the character's compatibility form picks one, or else its kind: a digit, a capital or a sign.

The skeleton is taken of the text as displayed, since a Hebrew letter and a digit show the same in either order. Unassigned and private characters all show as a box, and are refused.

## The price

- Ids such as `2027–01` with an en dash, or `А-1` with a Cyrillic letter, are now refused. The refusal says why.
- `0` and `O` in ASCII stay different, though some fonts hardly show that.
- An ASCII id costs one more scan of its bytes. A new transfer costs 15 to 40 more hashes, for [ids that were paid before](bugs/client-id-with-line-ending-pays-again.md).

## Agreement

The three libraries are pinned, and a test holds a hash of every character's look. Newer tables would change the names in ledgers, so they need a format and a lookup under the old names.
