# Format 7 on forty machines

**Questions.** One machine cannot hold 60 groups at the peak, nor lose power in part, so these need the forty.

1. Do fewer and larger frames or hub commits give the hub slack? [Entry 1352](1352-forty-machines-under-strain.md) had a gain that the hosts' noise could explain.
2. Do the valve and prompt refusals help past capacity, and cost nothing below it?
3. What does the release give against the baseline: between sites, in one room, at twice the peak, over ten minutes, and in a pause, a surge and packet loss?
4. Does the outside checker pass beside the peak, with power cuts and partitions?
