# The JavaScript package does not allow for the program around it

**Partly fixed.** Testers found these by using the packed package in new programs. The tests are in `hosts.test.js`.

| Script | How it showed | Cause, and fix | Test |
|---|---|---|---|
| `clients7-js-short-timeout-kills-the-process` | A program that had just started, and gave `timeoutMs: 500`, died of a panic. | In WebAssembly no instant is older than the process, and `find_delay` subtracted from one. It now works with spans. The client has no other such subtraction. | "a short timeout does not kill…" |
| `outside7-js-exit-waits-for-a-silent-broker` | Node stayed alive for 30 s after `close()`. | `ws` waited that long for the broker's goodbye. It now waits 50 ms, as Python does. | "a silent broker does not keep…" |
| None | A genesis object with a supply over 2^53 was rounded in silence. | It is now refused, with the advice to give the text. | "a genesis object whose supply…" |
| `outside7-js-bundle-cannot-find-its-core` | It does not start under the dev server of Vite 6 or 7, nor in a Node program that esbuild has bundled. | **Open.** `embed` finds the core only by `import.meta.url`. | `known_issue_a_bundled_program_finds_its_core` |
| None | A `timeoutMs` of 30 days wraps. | **Open.** JavaScript's timers have 31 bits. | `known_issue_a_timeout_of_thirty_days_overflows_no_timer` |
| None | Breaking out of `startOrder` leaves the order in `unfinished()`. | **Open.** Only a reply that someone waits for clears it. | `known_issue_an_order_whose_steps_are_left_does_not_stay_unfinished` |
| None | One file of zeros makes `unfinished()` throw. | **Open.** Every entry must parse. Skipping it would hide an action that may have run, so it needs a way to be reported. | `known_issue_one_damaged_file_hides_no_other_unfinished_action` |
