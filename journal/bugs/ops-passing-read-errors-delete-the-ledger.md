# ops-passing-read-errors-delete-the-ledger: a read error at the start deleted a sound log and sound checkpoints

**Who found it.** A reading of the store, after `ops-archive-read-error-deletes-history`, and an independent test of the operator's tools.

**How it showed.** Reads of `log/` failed for 2 s while a group's four members started, as they might on shared storage. Each deleted its whole log and called itself
ready, with no warning and no doubt. The group never answered again.

**Cause.** A start took what it could not read for zeros, so that a bad sector would not keep a peer down. An unreadable mark was no mark, an unreadable log file held no
batch and was deleted as pruned, and an unreadable checkpoint was deleted as damaged. An unreadable end of the log passed for a torn write.

**Fix.** Those reads now fail, before anything is changed, and the start tries again for 5 s (`store/src/unread.rs`). If one file still fails, it is taken for a bad
sector: the peer goes on in doubt from a copy, and the originals stay in `unread-*/`. If several do, it exits 1. `identity`, and a history file that was left open, get the same 5 s.

**Cost.** A bad sector delays a start by 5 s, always casts doubt, and leaves a copy of the log and checkpoints for the operator to delete. Bad sectors in two of
those files keep a peer down until it is given an empty disk.

**Tried, and left.** Keeping only the unreadable file is no use, since the log goes on with the same batch numbers.

**Test.** The three in `crates/store/tests/store/unread.rs`. The store's tests also took the scrubber's news of damage for the reply to a read of the log, which made
`damage_anywhere_never_gives_wrong_bytes` fail now and then on a busy machine. They now pass over it.
