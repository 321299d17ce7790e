# History that was once public

**Problem.** One member is cut off, and the other three turn `public_accounts` off. It goes on serving strangers an account's history from the public time. On `cdc15e2d` it did so with the cut, and refused without, in one run each. Is that a bug?

**For no.** Anyone could have copied those records before. The member cannot know of the change, and shows nothing that was made in private.

**For yes.** A4 says that what three members order holds for all four, and a private account is served only to its owner and those with a right. Neither leaves out old records, and a member in reach refuses them.
So the cut alone changes the answer, where it may only cost time. An operator who made accounts public by mistake turns that off just to protect what nobody has copied yet.
The same defence would have excused a revoked key that reads old history from a cut-off member, and [that was fixed](580-a-current-ledger-for-the-gate.md).

**Verdict.** It is a bug, though a mild one. These options were weighed on paper.

| Option | Verdict |
|---|---|
| Leave old records out of A4 | It narrows a promise to fit the code. |
| Refuse all public history without a fresh commit | Too much. Books, trades and claims (A1) are public under any setting. |
| Trust the setting for some time after a commit | It leaks for that time. |
| **Treat the setting as a right that can end** | Chosen. A fetch waits for a certified read, as an auditor's does. |

**Cost.** Where custodians have made accounts public, such a fetch waits for a commit, and gets "busy" while the group is stopped. An owner would then need its pass for one question. Test networks and private accounts are not affected.
