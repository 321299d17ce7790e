# The baseline

The tag `baseline` is commit `0341402`: the first that starts a network, trades, audits, and holds 2,000
offers and cancels a second on 32 peers for 60 s. Later versions are timed against it in
[113](113-figures-of-the-first-release.md).

It was tagged before anyone had tried the peak on real machines. A build from minutes earlier collapsed
there: taker p50 951 ms, p99 12.5 s, 37% of an instant exchange's fills, 2,157 actions unanswered. Entries
04, 08 and 09 follow the work from that run.
