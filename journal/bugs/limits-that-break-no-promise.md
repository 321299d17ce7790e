# Limits of proofs, keys and privacy that break no promise

**No bug.** Each was listed as one by a reading of the manual and the journal. Here is the promise that it might break, and why it does not.

| Limit | The promise | Why it holds |
|---|---|---|
| A stolen trading key can [trade the funds to its thief](../255-rights-for-keys.md). | A default grant cannot transfer, name offers or pay a fee. | Each of those is refused. Every trade is at the best price in the book, and within a limit that an authorised key has signed. No rule can tell a thief's bad trade from its owner's. A cap on turnover would be a new right. |
| An owner's key cannot be revoked. | Only an owner or its granted keys move its funds. | An account is its key, so whoever holds that is the owner. A revocation or replacement would be open to the thief as well, and would be the same race as moving the funds. The key can stay offline. |
| The seals have had no outside review, and the signature library's makers call it alpha. | No one member reads a sealed order. | No input is known that breaks it, so no test can be written to fail. Tests hold the library to `ed25519-zebra`'s verdicts. It is a risk, and the manual states it. |
| Two keys of one epoch open its seals for good. | No one member or broker reads a sealed order before its place is fixed. | Two are past the one fault. Once the epoch is over, no seal of it has a place left to lose, and each member had seen every order that ran. Keys that could forget would need secrets that an empty disk cannot recover. |
| A certificate [cannot be fetched](certificate-waits-for-its-other-group.md) while one of its groups is cut off. | A certified fill completes, and anyone can verify it. | The fill stands, the taker's answer had the certificate, and the call says that the group is out of reach. On real peers `prove limit` still showed the trade from the other group. A cut may cost time. Copying the partner's signed `Ready` into each fill's history would remove the wait, at the price of three signatures and a Merkle path for each. |
| A seal shows its signing key by default, and an id confirms a guess at an account if its number is guessed too. | No member reads an order early; `--seal` hides the key too; public records name no account. | The terms are hidden, and the key is shown only to the broker and the members, who learn it in any case. Every client picks 64 random bits for the number, also with a client id. Only a program that sets `Options::number`, or encodes its own requests, can make it guessable. |
| A broker can repeat a private read while its pass lasts. | A client's pass allows one question, for two minutes at most. | That is the promise. Each repeat gets a fresh answer, so the broker sees that balance change for that long. A repeat is also how an honest broker gets past a silent member or a lost answer, and members cannot tell the two apart. It learns of no other question or account. |
| Past 256 small payments in a day, tiny ones [show as one sum](../257-dust-and-its-payers.md). | Assets are conserved, a statement adds up, and every withdrawal names its payer. | The sum is exact and paid at once. A withdrawal or a payment with a memo is refused, never pooled, so whoever must be known by its payment is. The payer's certificate names both. Listing all would let a stranger lengthen anyone's history without bound. |
| A stranger with many addresses can use a broker's whole share. | In an overload heavy senders give way first, and cancels last. | Many light senders are what a busy day looks like, since the network has no operator to admit traders. The result is a refusal that says so, and another broker can be used. No answer is wrong. [Three particular floods](kb30-floods-that-are-not-found.md) stay open. |

The first two have expected failures in `market`: `known_issue_a_key_that_cannot_transfer_trades_the_funds_to_its_thief` and `known_issue_an_owners_key_cannot_be_revoked`.
