# The base of format 8

## The problem

Several fixes change the ledger's rules, and all must share one new format. Each would otherwise wait for the largest of them, the book.

## What it took

- Release 0.7.0 exports for any later format, so `harbourline-format-7` is that release with no patch. Formats 4 to 6 each needed one. The tests' second copy, `harbourline-released`, is gone.
- A network that 0.7.0 stored is among the tests' archives. Those of formats 1 to 6 were exported again, each by its own program.
- The first export of format 6's network failed its test. A fourth member that its mates had left behind got `signed` but not `whole`, so it tried to export again from a log that the script had emptied.

## Which formats upgrade while they run

| Option | Cost |
|---|---|
| From 6 and 7 | Clients keep their second way of signing and of cancelling by client id, and staging keeps copying a second program. No test could have three formats at once. |
| **From 7 only** | A network of 0.6.0 stops once, or goes through 0.7.0. That has been the rule for every format before the last. |

## Tests that went, and why

| Test | Why |
|---|---|
| A power cut at each step of the exporter; a faulty member that passes off 0.6.0's own export; a copy of the release that is taken for its exporter | The release and its exporter are now one program. The last became `a_program_of_another_format_is_not_taken_for_the_exporter`. |
| What a format cannot decode is left off or refused; a new kind of request never goes plain; Python's three of brokers that cannot read history | Format 7 decodes every request. Their successors demand that each kind runs, and is served, before, during and after an upgrade. |
