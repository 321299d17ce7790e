# The outside checker gave a fence 1 s, where J7 gives it 2

**Found by** [a third reading](../815-a-third-reading.md).

**How it would show.** In a calm time, a switch whose fence was answered after 1 to 2 s is called late. No run is known to have failed so.

**Cause.** The fence grew to the fill's deadline, and the checker kept its own constant.

**Fix.** A setting's turn comes with the answer that history shows, and at the fill's deadline at the latest. An answer within 1 s is judged as before, and so are the 4.5 s in all.

**Test.** None of its own. The doctored records of late switches still fail.

**Put back** in format 7. The 2 s are for a group that is out, and a calm time has none, so the checker allows 1 s there again.
