# Takers are refused for a moment after a partition has healed

**Open.** Such a refusal changes nothing, and the order can be placed again.

**Found by** [the simulator's drills](../302-back-in-reach.md).

**How it showed.** With 40 ms between all peers, the last taker to be refused was sent 0.85 s after a cut between two groups had healed.

**Cause.** A group refuses new fills with one that has been silent for 2 s (F6), and learns of a healing only from an answer. That takes the wait for the next probe, and a round trip between groups.

**Tried.** A stream is now probed as soon as its group is heard. That helps when a paused group resumes, since it speaks at once. Here it gained nothing, since both sides' probes fall due together.

**Tried again, and not kept.** The wait for the next probe is a choice. So any commit that refused an order probed the silent groups, at most every 100 ms ([the patch](../trials/probes-on-demand.patch)).
Over six lengths of the cut, the last refusal came 950 to 1,060 ms after the healing, against 960 to 1,180. That is 70 ms in the mean, for up to five times the probes in a partition's history. So the probe is a small part, and the rest was not traced.

**Why no fix is whole.** Until a round trip after the healing, the group has had just the messages that it would have had with no healing. So it either refuses in both cases, or holds every order in a partition for a probe and a round trip. Holding would make every refusal that slow, where F6 promises one at once.

**Test.** `sim` `known_issue_takers_are_refused_just_after_a_healing` is expected to fail.
