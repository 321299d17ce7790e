# What a barred try is told

## The problem

Once a try under a client id is refused, its signer may pay in another way. So no try that was signed before may run. With no clock, that means every try which does not cite the refusal.
Some of those are sound: a running client cites a height that is up to 30 s old. They were called `superseded`, which says that a later try exists, and that was false.

## Options

| Option | Result |
|---|---|
| Repeat the refusal, in a record with its time | The first design. A funded order would be told `insufficient_funds`, and another action under the id has no true repeat. It needs a new record in six decoders. |
| `Duplicate` of the refused try | It says that another action holds the id, and none does. The reason takes a fetch, of a record that history may drop. |
| Read the group before each named action | A round trip for each taker with a client id. |
| Sign again whenever a try is barred | Unsafe. The try may be the older one, whose program was taken for dead. |
| Two reasons | **Chosen.** |

The ledger refuses the try in any case. It says `stale_citation` if the stamp's time is later than the refusal, and otherwise `refused_meanwhile`. So a clock picks the word, and never whether something runs.
A library knows that its own stamp is a certified time that the group had reached, and signs again after the first. It checks the stamp against the answer's time less its wait, with 250 ms for jitter, since a group that mends its time can run at half speed.
`stopped` is checked first, so signing again passes no stop.

Within one return trip of a refusal nothing can tell which came first. `refused_meanwhile` says just that.

## Cost

A refusal is noted when it is made. Before, each named ioc and each named action that waited was noted on admission, and now one that runs leaves nothing.
A library's try within 30 s of another program's refusal takes a second round trip. Before, it ran at once.

## Two more ways to a second order

- A retry that differed only in `full_size` counted as the same action. The fingerprint now has it. One from before the upgrade fits a retry of either kind ([bug](bugs/upgrade-disowns-full-size-retry.md)).
- [CCXT did not find a filled order](bugs/ccxt-filled-order-not-found.md) by its client id.
