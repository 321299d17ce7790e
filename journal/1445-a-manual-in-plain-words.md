# The operators' and implementers' pages, in plain words

**Problem.** [Entry 440](440-a-short-reference.md) and [443](443-a-manual-for-newcomers.md) had cut the manual by counting words. It came out short and unreadable: rules were strings of exceptions in terms such as *end*, *bar*, *try* and *mate*, with no purpose and no example. The known issues were one list of sixty linked fragments, in which a double payment stood near the end, under old disks.

## What was done

| Page | Words before | After | Change |
|---|---|---|---|
| Known issues | 1,800 | 3,300 | By symptom, with who is hit and the way round. Wrong answers come first. |
| Changelog | 14,200 | 3,800 | Two releases. Older steps have [a page](../docs/older-releases.md), whose lists keep their old wording, and the lists of fixes [an entry](1446-what-formats-1-to-6-fixed.md). |
| Operating, disks, audit | 4,000 | 5,800 | Numbered steps with whole commands, and real output |
| The protocol, without formats | 16,600 | 21,800 | A heading for each rule, and its purpose before it |

To see that no limit was lost, a script compared each page's numbers, rule ids and words in code font before and after. That cannot see a changed meaning. One rewrite did have one, about the room for settings of owners with less than a bond, which only reading the code showed.

## Keeping the list of bugs true

The list had drifted from the tests and the journal in every release. Checking it by hand found:

- Four expected failures with no line: two of stolen keys, and two of slow refusals in an overload.
- Open bugs with a file and no line: the audit's inference about a `Displace`, three untraced failures of tests, and a hub's refusals while a member returns.
- Ten bugs with a line and no file, and files that began "Fixed" while their last paragraph was open.

| Option | Verdict |
|---|---|
| Name each test on the page of known issues | Eighty long names would bury the text that users read. |
| Guess each file's status from its words | "Left", "stays" and "open" occur in a hundred files that are fixed. Many name expected failures that have since gone. |
| A status line in all 770 files | Most say plainly that they have a fix, and the change would hide the few that matter. |
| **A bold status where a bug is not simply fixed, and a check both ways** | Chosen: `scripts/check-docs`. An unfixed bug must be linked, a fixed one must not, and each expected failure must be named by a linked bug. |

The check cannot tell that a line says "No test" truly, or that a file with a fix has no open remainder. Both were read once, for the files that a search for such words turned up.
