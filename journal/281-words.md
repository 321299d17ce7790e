# Words: the receiving group gathers the certificate

**Problem.** Between sites a stream message waited one long hop for its three signatures, and only then entered the other group's blocks. A fill crosses twice, so that was 2 of a taker's 10.5 rounds.

**The floor**, for three commits in a row, is 8.5 rounds: half a round until the first block, two for each commit, one for the last certificate, and one for the two waits for the other group's next round.
Those two waits add up to a round whatever the groups' phases. Locking all groups to one phase would remove them, but each round would then wait for the slowest partner's execution. By arithmetic that loses once execution takes 6 ms. It was not built.

**Choice.** Each signer hands its signature to the nearest member of the other group, whose blocks join the three (R7). The ledger still sees only certificates.

A taker's p50/p99 in ms, with masked parts in both arms. The first row is three alternating rounds of 48 peers at 12,000 actions a second. The others are 12 peers at 600 a second on a shared machine, with two seeds.

| Sites, with 40 ms hops unless given | No words | Words to the same seat | To the nearest seat, first seed |
|---|---|---|---|
| Three, loaded | 534/1025, 538/1059, 539/1039 | 453/1055, 459/1157, 454/911 | |
| Three | 468/1460, 458/821 | 382/644, 383/627 | |
| Three, each group's seats in another order | 622/1630, 633/1071 | 531/1005, 553/996 | 446/800 |
| Five, each group working at three | 636/1251, 622/990 | 548/941, 544/861 | 548/1006 |
| Three, 10, 40 and 80 ms | 431/834, 456/1290 | 547/1075, 437/748 | 435/872 |

The median is 8.9 rounds of 43 ms. Under load the p99 did not move, since it is of claims that wait for a match. Words cost 8% more processor time there.

At uneven distances they gained nothing by themselves. Two of the three groups dropped their far member, and ran with 10 ms hops. Their inputs then waited 43 ms for a wave, because the beat took the slow partner's distance for congestion. Entry 283 has that.

| Question | Options | Choice |
|---|---|---|
| Where words join | In the ledger; in the replica | The replica. The peer needs the extracts for clients' certificates, and the ledger keeps one kind of input to believe. |
| Which words bring the records | All three; two; one | One. While the spare rests, any member can spoil the words anyway. Two gave 439/858 in the last row. |
| The certificate that follows | Order it; drop it once a block has its words; drop it once they are joined | The last. A liar's block may be void or a twin. Disk for an action was 6,595 bytes with the first option and 5,028 with the last. With no words it is about 5,500. |
| A claim's second copy in one room | Drop it once the first is in a block | Not done. A liar could show the claim in a void block, and so keep the honest copy out of the one round that its cancel waits for. |
| Under overload | Always give words; only while distance outweighs queueing | The second. `sim`'s surge lost capacity with the first, and kept it only once certificates were left out too. |
| Junk | A rate; a credit that certificates pay back | The credit. An honest member never runs out, at any load. |

## Cancels

A member of the maker's group reads a word before any certificate exists. It can spoil the words and cancel. That matters only in a market with no delay.

1. **Wait two rounds in place of one.** Rejected on paper. A group in one room runs ten rounds while a spread group's certificate crosses once. And every cancel would pay.
2. **Wait for a claim that the words of other members announce.** Built, and `sim --fairness` broke it: the liar won 32 of 1,600 races. I had assumed that members sign at about the same time. They get a *certificate* within a hop of each other, but one can *sign* any time before the rest.
3. **The word that brings a claim also goes, bare, to a second member.** The liar won none of 2,400, and none of 720 between sites. A cancel waits only if a claim is on its way.

Nothing proves an announcement, so a false one can hold cancels. A proof would add some 500 bytes to each word. Instead a member whose announcement fails is believed for only 50 ms, for the next minute.
That doubt was at first kept for each partner, and a reader saw that a liar could use up one partner after another. What is left: a liar in any group can put honest members in doubt.
A second liar in the maker's group could then cancel first, if two of the paying group's members also sign over 50 ms and two commits late.

## Checks

`order/words/tests.rs` tries 32,768 placings of true, partial, made-up and rival words on the real code, against a member that restarts from a checkpoint. With the test of a word beside it, it found all six bugs that `replica/plant-bugs.sh` plants for R7.
In `sim`, `equivocate` signs false words, `forge` spoils them, `censor` and `hold-claims` drop them, and `last-look` strips their records.
