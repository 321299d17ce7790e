# A forgery taken for pruning

## Problem

In [one run](141-runs-from-outside.md) a broker answered two retries with a bare `duplicate`, as it does when the first answer has been pruned. Nothing had been. We guessed that a member which was
catching up had denied the record, and made the client disbelieve any denial of an answer under two minutes old.

## The guess was wrong

Already at that commit, a member that is behind says "busy" and never "no such history", and a broker needs three denials.

We built that commit with a log line at each place where a fetch of a record can come to nothing, and ran the checker three times, with `--operators --one-liar --seconds 100 --rate 20` and seeds 7051 to 7053.

| Where | Times |
|---|---|
| A member that was catching up lacked the record, and said "busy" | 95 |
| A member that had caught up denied it | 75 |
| A broker had three denials | 0 |
| Nobody vouched for a header by retired keys | 0 |
| The API's own client got "no such history" | 2 |

Both of those were in one peer, within 0.3 s of its being told to forge. Its API has a client with that peer as its only broker. The client dropped the extract that did not verify, and then judged what was left: nothing, which
is how a broker denies. With one broker, one denial is final. That fits what was seen: one broker, twice, before its wait was over.

Neither of the two was for a retry, so the checker passed all three runs, and the original answer has not been seen again. But a forging broker makes the false denial every time, and
`a_forged_record_is_not_taken_for_a_pruned_one` failed on it.

## The fix

A message with a forgery in it answers no fetch. The rule about young answers is gone. It had hidden this for retries alone, while the API's other calls for history took the same false denial for pruning.
