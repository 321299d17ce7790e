# Forty machines on the standard load

**Questions.** One machine with 32 cores fills a third of the peak, so these need the brief's 40 two-core machines.

1. What does a taker wait at the peak between sites, on the standard load, with the baseline and with the one book?
2. Why does a commit take about 150 ms at half the peak, where its hops are 80? The suspects are waits for a core, TCP's windows and the beat.
3. What do the machines spend their time on, and which are last?
4. What does each later change gain there by itself?
