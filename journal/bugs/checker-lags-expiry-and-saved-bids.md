# The checker flags what D14 and D18 allow

**Fixed.** A second reader found it by reading. No run had shown it.

The ledger gained four rules that the outside checker lacked, so it could have flagged a correct run:

| Rule | What the checker now allows |
|---|---|
| An ask must outlast a round trip (D14). | A refusal of an ask with no receipt, up to the longest fence before its expiry. No record says how long the round trip was, so a needless refusal within that bound is not caught. |
| A book goes by its sender's clock too (D14). | An ask's end from the commit whose `Time` move has reached its expiry. |
| A saved bid that is refused as `contended` comes again (D18). | One more entry for each such ruling, of an answered bid, with its signed terms. |
| A sender's word that it is alone ends delays (D18). | No delay for that sender's ends that were already in the book. |

The tests are in the checker's `exceptions`, with a story on each side of each rule.
