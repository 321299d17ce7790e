# Two sweeps of one owner waited for each other for a second

**Found by** the simulator, in seed 7209697, which has no fault.

**How it showed.** A racer waited 1,077 ms on a fast network.

**Cause.** The older sweep held the owner's last funds in one group, and queued for an offer. The younger, from another home, held that offer and waited for those funds. Wait-die saw only the queue.

**Fix.** The younger dies at once, if the older wants the same half of a market. It is tried again like any other.

**Tests.** In `market`: `turns::a_sweep_does_not_hold_an_offer_from_the_older_one_that_has_its_funds`.

**The other way round** showed in the same seed, once a change to checkpoints had shifted its timing: a racer waited 1,279 ms. The younger kept the funds at its home through every retry, and died each time on the offer that the older held.
The older now dies at the younger's first retry, and is tried again like any other. We first refused the younger as `contended`, which changed the answer where each holds funds that the other needs.
The test is `sweeps::a_sweep_does_not_keep_its_funds_from_the_older_one_that_holds_its_offer`.
