# An id covers its action

## The problem

An id followed from the signer and a number. A program that used one number twice got the first action's answer for the second. On real peers, 3 to 5 of 10 acknowledged revocations left their key able to trade.
Clients fetched the request that ran in order to tell, which [left five cases open](bugs/api-other-action-gets-first-answer.md).

## What is hashed

| Option | Result |
|---|---|
| The whole request | Not built. A client gives an id before its batch is complete, and the replayer names orders that another host will sign. |
| The action | Two replacements that differ in `full_size`, or in their client ids, would share an id. |
| The action and its extras | **Chosen.** The stamp and the citations stay out, so the same action under the same number is a repeat. |

The hash works in blocks of 64 bytes, and the old input was 40. With the whole name, a cancel is 65 bytes. The tag has 16 bytes, so 16 of the name are as hard to match.
An order, a replacement, a cancel, a take and a transfer then fit one block, and a test holds them to that. A fee or a long client id takes a second.

| Nanoseconds for an id | Before | Now |
|---|---|---|
| A commit's ids together | 107, 109 | 132, 123 |
| One by one | 117, 116 | 144, 143 |

Each is the best of 2,000 passes over 1,024 orders and cancels, in two runs. They are from the dev profile on a busy machine, so only the difference means much. It is the encoding of the action. The release profile was not timed.

## The form

History must keep its ids, so the fifth form has marks of its own, and the same fields and length. The older forms decode, and are refused as `unstamped`, which old programs can read. A repeat of one that ran still gets its answer.

## Numbers must be secret

Seals and the tape show ids. With a known number, an id would confirm a guess at the order. Two signers had such numbers, and both now draw 64 random bits:

- A draft or a Rust call with a fixed `admit_by` took its number from its client id. The client id alone makes it run once.
- The FIX gateway had 32 random bits and a counter.

## Deleted

The fetch of the request behind a used id, with its three fields, and `Options::completed`. `conflict` stays, for an answer from an over-faulted group that does not fit. A cancel can no longer name itself.
