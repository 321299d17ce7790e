# How stored records gained fields

## Problem

Ten types needed a new field. History, certificates, proofs and statements that releases have stored must still verify, and hashes and signatures cover their bytes.

## Options

| Option | Result |
|---|---|
| A second variant of each record | Every match on a record would need both, in every client. One that forgot would pass over the new form in silence. |
| Decode by the commit's rules | A saved extract does not say which rules it ran under. |
| One type, whose new field takes no bytes when it is absent (chosen) | Old bytes decode to "none", and encode as they were. |

`types/src/later.rs` has the three ways:

- A record is always encoded alone, so its last field can be left out. This does not work inside another value, such as a checkpoint's row.
- A `bool` has room for a third and a fourth value, which a time follows.
- A list states a time only where it changes.

Terms and an Open are inside other values, so their salts follow a mark that no old value starts with. An empty list would not do as the mark for terms, since a fill that only closes offers has terms with no trades.

A field that a sound group always fills also tells a verifier that the record is new. That is how a proof knows to demand a count ([239](239-counts-that-nobody-can-thin.md)).
