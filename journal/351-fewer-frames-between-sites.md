# Fewer frames between sites

## The problem

On 40 slow machines at three sites, `92e3f88` collapsed further than `e491091`. It sent 1,030,000 frames for streams against 140,000, and 750,000 for upkeep against 162,000.

By the peers' counters, most were the quiet peers'. By reading, they followed the collapse and then fed it:

- Each step of an appeal goes to 59 groups by three routes, and drew three words as well.
- The first word to a group dialled and pinged all four of its members, seven times in half a minute. A hub's member got 177 handshakes as the load began.

## What changed

| Change | Why |
|---|---|
| No words for appeals, or to a group whose replies take six round trips | A word saves one round, and costs two checks. |
| Only the same seat is pinged while it is near. A ping can raise a round trip by only 2 ms. | With the last two samples in place of the least, a busy member looked far, and peers dialled the others just then. |
| A member votes and guesses before it reports the last commit | Answers, certificates and words share a frame, and reporting is no longer part of a round. |

A taker's p50/p99 in ms, and the peers' processor seconds: 48 peers on a quiet machine, one run each. `cef5ab49` also has other work on the cost of a turn, so this bounds the gain.

| Actions a second | `e491091` | `cef5ab49` |
|---|---|---|
| 12,000 | 714/1159, 81 | 350/568, 73 |
| The same, with a new market's defaults | 700/1294, 75 | 358/673, 81 |
| 40,000 | 921/1647, 133 | 516/1155, 162; and 481/1620, 145 |

The three were not timed apart.

## Not built

- **Certificates only as a backup to words.** A liar that spoils words would then cost every fill three rounds.
- **No words for messages that no fill waits for.** At the peak five rounds in six have one that a fill does wait for.
- **A shorter hold for a false announcement.** A liar in one group can still hold another's cancels for 500 ms, three times a minute, in a market with no fence.
  Doubting the signer would make that once. But nothing signs the announcement, so a liar in the maker's group could then discredit honest signers and cancel first. A proof would add 500 bytes to each claim's second word.

## In one room

A wave is 18 frames: proposals, votes and signatures. These were worked out, and not built.

| Option | Result |
|---|---|
| Rolling, split rounds, as between sites | A commit costs 0.6 as much, and a taker needs six gaps in place of one and a half. At equal cost it waits a third longer. |
| Carry requests to the next wave | 12 frames, and one more gap for each order. That is even. |
| Guess the waves that have no seal | Under load that is one wave in four, or 5% of all frames. A guessed grant of a key would also have to be kept from the gate for private reads. |
