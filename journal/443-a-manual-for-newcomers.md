# A manual for newcomers

## The problem

The ten pages for traders and operators had 23,900 words. Each bug fix had added its sentence to the page of every client that it touched, so outcomes, retries, keys and sealing were each told up to four times.
A first reading of `trading.md` met stamps, bonds and format 2 before any bot.

## Options

| Option | Why, or why not |
|---|---|
| Shorten each sentence | Not tried. The pages were already terse, and that was half of the trouble. |
| Move the privacy rules A1 to A11 to the protocol pages | It saves a reader nothing, and breaks 15 links. They stay at the end of `privacy.md`. |
| Tell what all clients share once, and put the details of one call beside that call | Chosen. The pages have about 9,700 words. |

`trading.md` has the one table of outcomes, with Python's names beside the command line's. About 1,800 words went to `--help`, docstrings, the client crate's front page and `openapi.yaml`.
Much of the rest that was cut was there already.

The first draft had 8,700 words, and went too far in two ways. A FIX user has no docstrings to turn to, so the session table and the order of reports came back.
And a comparison of the old pages' code spans with the new text found about twenty names that users could no longer see, such as `held-by-KEY` and `MarketClosed`.

## Checks

Both guides were run on real peers from the pages' own code blocks, on a private network for the brokerage. So were listing, a seatless broker, a replacement, and both ways to upgrade from format 4.
Two descriptions outside the manual were wrong: `member config --http` promised metrics, and `openapi.yaml` said that an expired key can do nothing, though it can cancel.

## Figures that left the manual

Each is from one run of older code. The first four were on a development build of `2cb7e0b`, on a busy machine with 32 cores. The scripts are in `crates/api/web/bench`.

| What | Result |
|---|---|
| An account's updates, beside 2,816 subscriptions to a book of 1,000 levels (`subscribers.js`) | 16 ms, and 22 at worst |
| An order, beside an ioc that takes 100,000 offers in 2.8 s (`ioc.js`) | 38 ms, and 87 at worst |
| The same, with 300,000 offers in 7.7 s | 39 ms, and 75 at worst |
| A stream that resumes 4,000 updates back, with peers 80 ms apart | 6 to 7 s |
| Replaying the log on one Xeon core, at `e9f544f` | 18 to 45 MB a second |
| Packing history at the busiest group's peak | A fifth of a core. Unpacked files are up to 1.8 times as large. |
| A month of history, as 150,000 tiny files in memory (`cargo run --profile timing -p harbourline-store --example month DIR 720`) | Searches and statements take no longer, and a start 0.3 s longer |
