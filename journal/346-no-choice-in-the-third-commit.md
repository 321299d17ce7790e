# A fill's terms are fixed in its second commit

**Problem.** A claim waits because the maker's group does not yet know how a cross or an arriving gtc will end. The payer's group knows that by the claim's third commit. Could it choose the trades then?

All of this is reasoned, and none was built. [345](345-the-border.md) has what was.

| Design | Why not |
|---|---|
| The maker's group lends enough offers for any outcome, and the payer's allots them. | Let the payer's group be cut off just after it has chosen. Its taker has a certificate whose terms no other group knows. The maker's group cannot tell that from a cut one commit earlier, so it can neither abort nor commit, even with the panel. Its offers stay locked until the heal, against the 10 s. |
| The maker's group forecasts, and the payer's gives up a wrong forecast. | Giving up is no veto. An appeal may still commit what one group is Ready for (P2). |
| The payer's group chooses, and the maker's says Ready afterwards. | Safe, but that is two more crossings, and in a busy market each such claim makes the next one uncertain. |
| Both groups run one merge of both streams, by their clocks. | Exact, and no claim waits. But a quote or cancel near the best price could then be answered only a crossing later, or a skewed clock would give a wrong price. And a claim would get lots that are also pledged to a gtc's own fill, so any difference between the two copies spends them twice. |

So in its second commit a claim that meets an undecided order can only wait for it or pass it.
