# One faulty member could have its group begin format 7 from the short export

**Fixed** before format 7 was released.

**Found by** an independent test of the upgrade from format 6, on real peers.

**How it showed.** A member put an empty file, `whole`, in its own directory. A mate that had been down took release 0.6.0's short rows from it and diverged, and the group then served nothing. With one mate paused at the switch, the whole group began with no panel, and an open fill kept its locks.

**Cause.** [Both exports](../901-a-panel-that-outlasts-formats.md) have three signatures, for the same rules and height. Only a local file told them apart, and nobody can check another member's files.

**Fix.** The signed bytes differ. An export for format 7 or later has a mark, in a field that was always empty. Format 7 takes none without it: as a mate's proof, from its own disk, or as a checkpoint that it fetches. The file `whole` now only says which program runs next.

The exporters of formats 4 and 5 sign the mark too. Demanding it only after format 6 would have spared their patches, but a member with an empty disk cannot know which format its group came from. The stored exports were made again.

**Test.** `a_faulty_member_cannot_pass_off_the_last_releases_own_export`.
