# An over-faulted group can make a sweep's sound legs end differently

**Open.** Each leg still settles on both sides or on neither, so no asset is lost.

**Found by** [a second reading](../725-a-second-reading-of-proofs-and-changed-checks.md). It was then shown with whole engines, and not on real peers.

**How it shows.** A sound home buys from three groups, one of them over-faulted. All say Ready, and the home certifies. One sound maker settles, and the other aborts.

**Cause.** The first agreement believes any participant (F7). The liar tells the second maker that the panel has aborted. Or, in a partition, it really has the panel abort.

**Tried** ([the patch](../trials/sound-legs-end-alike.patch)).

| Rule | The false decision | The false mark | Otherwise |
|---|---|---|---|
| A Ready maker takes a decision only from the home. | Mended | Still splits | By reading, unsafe with no liar: the panel forgets a case once that decision is acknowledged (P5). |
| The home stands last in its pairs, and alike in all. | Mended | Still splits | It waits for absent makers. Five tests failed, with locks of 25 s. |

**What a fix would take.** The maker that is cut from its home sees just what it would if the liar were sound and had given up. It must then abort. So nobody may settle before every maker holds the signed certificate, and would disregard such a mark.
But one that holds it must still follow a sound group that aborted before holding it. So each mark needs the signed marks that led to it, and each sweep more rounds before it settles, as in Dolev and Strong's broadcast. That is a new agreement, and was not built. No proof rules it out.

**Tests.** In `commit`'s `sound_legs`, `known_issue_a_false_decision_aborts_one_sound_leg_of_a_certified_sweep` and `known_issue_a_false_mark_aborts_one_sound_leg_of_a_certified_sweep_in_a_partition` are expected to fail.

Such a group can also delay an appeal, within the bound of P4: `known_issue_an_over_faulted_partner_delays_an_appeal`.
