# Forty machines under strain

**Questions.** [Entry 1100](1100-forty-machines-on-the-standard-load.md) left four things in the way. One machine cannot hold 60 groups at the peak, so each trial against them needs the forty.

1. Does a valve keep an overload from feeding itself, past the peak and with a slow hub machine?
2. Does the peak hold with a slow hub machine, once the spare takes over its slot and its route?
3. What do guesses under veils gain at a light load, at half the peak and at the peak?
4. What does the whole give against the baseline, between sites and in one room, at twice the peak, and over ten minutes?
