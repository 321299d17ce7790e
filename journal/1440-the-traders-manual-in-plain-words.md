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

A model that had seen nothing of the project read only the README and the concepts, wrote down an order's life, and compared that with the design and the pages on fills and the book. It then followed the guides with the programs of 61c892ed.

### What the concepts had not taught

The path from Bob's signature to his certificate came out right. These did not:

| What the reader thought | What is so | Why |
|---|---|---|
| The panel votes on whether both groups signed. So how can it decide while one is cut off? | It judges nothing. It only makes the outcome that a participant asks for the only one. | The page said "decide", and gave no example. |
| A fill ends within 10 s, except in the group that is cut off. | That takes over half of the founding groups, and two groups have nobody to ask. | The quorum was left out. |
| It could only guess where a bid rests, and how a maker hears of a trade. | In the base group's book, with its money in the other group. She reads or follows her trades. | The story began after Alice's order, and never went back to her. |
| A member that lies is outvoted, and that is all. | The others keep evidence, and can replace it. | The table of failures had no lie in it. |
| The README's 13 minutes seemed arbitrary. | Replaced keys can still sign. | Neither page said so. |

The concepts now say all five. No second newcomer has read them since.

### The guides

These ran: trading, keys, retries, both guides, HTTP with a stream, Python, CCXT, FIX, proofs and privacy. So did founding, a move, a new member, two members rebuilt at new addresses, a restored and an empty disk, a new asset and market, a broker with no seat, both kinds of audit, and a staged upgrade from 0.6.0. These places needed more than the page gave, and are mended:

| Page | What happened |
|---|---|
| Privacy | The pass for `BTC/0` got `bad_pass`. The first firm had become `BTC/3`, and nothing said how a caller learns a broker's seat. The grant of a viewing key failed for want of `--key`. |
| Trading | It never named the default key and genesis files, and used `--tif ioc` before explaining it. |
| Proofs | The example had no key, so with private accounts it gave the public proof, and not the one described. |
| FIX | The config had `OWNER` and two key files, with no word on where those come from. |
| Founding, and a new asset | The steps name no auditor. `member config` then refused to add one, and the live audit failed for the new asset, without naming it. |
| Rebuilding a site | After step 4, [`status` says that the group is still stopped](bugs/status-calls-a-rebuilt-group-stopped.md). One of that step's two approvals was enough. |
| Audit | An added asset's peers had no stated numbers, and without them [the audit says that history is lost](bugs/audit-calls-an-absent-folder-lost.md). |

**The checker's example failed in both of two runs,** with seed 1, on two cores of a machine whose load average was about 260. The first run shared those cores with 12 more peers. In the second they were measured, and were never idle. Both broke five promises of time, and none about money or answers.

| | First | Second |
|---|---|---|
| Median wait | 2.4 s | 3.5 s |
| Pending for over 10 s | 339 of 11,833 | 474 of 8,484 |
| The longest silence of a group that it printed | 63 s | 28 s |
| A wiped peer was not ready after 60 s | 0 | 1 |

Starved processors are the likely cause. But no run was made on more cores, and the wiped peer was not traced. The page now says that the checker needs spare processors.

Not tried: any build or install, `harbourline-node`, the Rust and JavaScript examples, the trading page, systemd, containers, a proxy, archives and retention, an upgrade with a stop, and anything on several machines.
