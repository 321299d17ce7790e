# The traders' and programmers' pages, in plain words

**Problem.** A review found that a newcomer could follow the README's first commands and little else. Limits and known issues were 658 of its 1,126 words, in terms that it never gave, and it showed no output. The glossary lacked *seal*, *fence*, *lease*, *bond*, *grant* and *handover*. The only account of an order's life used the names of the protocol's messages. [Entry 1445](1445-a-manual-in-plain-words.md) has the other half of the manual.

## The shape

| Question | Options | Chosen, and why |
|---|---|---|
| Where an order's life is told | Grow `design.md`, or a new page | A new page of concepts, with no message names. `design.md` keeps the same example as four commits, since the protocol's pages cite it. |
| The code's own words | Rename them all, or define them all | Words that users meet in flags, fields and errors stay, and are defined. *Keeper*, *sender*, *home*, *pick*, *end* and *stop* stay in the protocol's pages only. *Try*, *bar*, *liar*, *sound* and *cut* became everyday words. |
| The glossary | By theme, or by the alphabet | By the alphabet, in two lists, so that a trader need not read of anchors and couriers. It has 172 entries. The terms in italics on the other pages were compared with it by a script. |
| `trading.md` | One page, or several | It held a first trade, keys, errors and client ids, and other pages linked mostly to the last three. Keys and retries now have pages of their own. |
| The reasons for a refusal | Leave them to the messages | They had no list but the enum in the formats. One page now explains each, from `types/src/reason.rs`. No test holds the two together. |
| `promises.md` | As it was | Half of it was the checker's manual, which is now `checker.md`. |
| The index | In the README | A full one would take a third of the README's 600 words. The README has a short one, and `docs/README.md` the whole. |

The README went from 1,080 words to about 540, by `wc`. All these pages together went from 15,300 to 26,700, of which the glossary, the concepts, the refusals and the index are 6,200. That is the cost of saying why before each rule.

The picture is a screenshot from Chromium of `harbourline dev`, after ten minutes of scripted trades, cut to 128 colours.

## What checking found

Most of the shell and Python examples were run on a fresh `harbourline dev`, and the limits of the API and FIX were compared with the constants in the code.

- **The brokerage guide could not be tried.** It needed a founded network and six variables that it never set. Only its test could run it, with a preamble of its own. It now starts from `dev`. The HTTP example likewise assumed a funded OpenSSL key. Those set-up blocks are fenced as `bash`, because the tests run every `sh` block, on networks of their own. So no test runs them.
- The old pages said that a test network has no private accounts, though `dev --private-accounts` gives them, and left JavaScript out of the clients whose edits can inherit a client id.
- **Plain words can change a promise.** "A fill among sound groups does not fail for want of one" was first rewritten as "because one member is missing". The checker's code showed that *one* is a group. A draft also said that `forgotten` never has `might_run` set, which the command line does set for a cancel-all. Both were caught only by reading the code, so a terse sentence may have been misread elsewhere too.

## The fresh reader

Nobody new to the project had tried these pages when this entry was written. So it is shown that the guides' commands run, but not that a newcomer can follow them, or can explain an order's life from the concepts.
