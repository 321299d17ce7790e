# A beat that got shorter held a vote back

**Fixed.** The simulator's seed 52 found it, once other changes had moved that seed's timing.

**How it showed.** Inputs of two honest members waited 280 and 292 ms for a block, where one faulty member may cost 250. The group had a member that signed twins, so we first suspected the waits for that one.

**Cause.** A leaky bucket keeps a liar from making the group run rounds at full speed. It counted its debt in time, at the beat of each round, but allowed a burst of four of the *present* beat. The rounds beside the liar had filled it. A partner group had been down, which had made the beat 116 ms, and that now fell to 56. So the allowance fell by 240 ms, and one member's vote was put off three times, each time that the beat got shorter.

**Fix.** When the beat gets shorter, the debt shrinks in proportion.

**Cost.** None is known. A liar still gets no more rounds in a beat.

**Tests.** `a_shorter_beat_does_not_put_off_a_block_that_the_group_needs` in `replica`, and that seed.
