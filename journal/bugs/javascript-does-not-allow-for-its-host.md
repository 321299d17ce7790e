# The JavaScript package does not allow for the program around it

**Fixed.** Testers found these by using the packed package in new programs. The tests are in `hosts.test.js`.

| Script | How it showed | Cause, and fix | Test |
|---|---|---|---|
| `clients7-js-short-timeout-kills-the-process` | A program that had just started, and gave `timeoutMs: 500`, died of a panic. | In WebAssembly no instant is older than the process, and `find_delay` subtracted from one. It now works with spans. The client has no other such subtraction. | "a short timeout does not kill…" |
| `outside7-js-exit-waits-for-a-silent-broker` | Node stayed alive for 30 s after `close()`. | `ws` waited that long for the broker's goodbye. It now waits 50 ms, as Python does. | "a silent broker does not keep…" |
| None | A genesis object with a supply over 2^53 was rounded in silence. | It is now refused, with the advice to give the text. | "a genesis object whose supply…" |
| `outside7-js-bundle-cannot-find-its-core` | It did not start under the dev server of Vite 6 or 7, nor in a Node program that esbuild had bundled. | `embed` found the core only by `import.meta.url`. Failing that, it now imports a copy that is a module. So the package holds the core twice, and a bundle with no splitting holds that copy. | "a bundled program finds its core" |
| None | A `timeoutMs` of 30 days ended a call at once. | JavaScript's timers have 31 bits. No client now waits over 24 days. | "a timeout of thirty days…" |
| None | Breaking out of `startOrder` left the order in `unfinished()`. | Only a reply that someone waits for cleared it. The package now asks for its outcome, which sends nothing. | "an order whose steps are left…" |
| None | One file of zeros made `unfinished()` throw. | Skipping it would hide an action that may have run. It is now listed by the id in its name, for every account. | "one damaged file…" |
