# Hearing out the other URLs

`test_liars_do_not_outvote_a_broker_that_fails_at_first` failed at times: two liars had an account called private, while the honest broker had only been busy once.

The others had 5 s to serve what two had denied. But a job's next copy goes to the broker that it asked longest ago, and after the honest one's "busy" those were the two liars. Each turn waited for a search's timer, so the 5 s could end before the honest broker was asked again. This is from reading the code. With five "busy" answers the test shows the same fault, and does not need bad luck.

Two more faults were of that kind. Four liars counted as an honest word, since there are three groups, though the promise is that one honest URL is enough. And an honest broker that took 7 s lost, though the call had 30 s. Python's own client had neither.

`client/src/engine/denials.rs` now holds the rule. Once enough URLs agree on a denial, copies go only to the others, and the caller is told when each has denied it or had its time:

| The other URL | Its time |
|---|---|
| Is connected, or may soon be | Four fifths of the call's timeout |
| Has failed two connections in a row, or was waited for in vain in the last 5 minutes | 5 s |
| Both | None |

Rejected:

- **Telling the denial when the call times out.** Several callers put a timeout of the same length around a read, and theirs would end first.
- **The whole time at every call.** One liar that ignores questions would make each true "private" take 24 s.
- **Asking all about history.** Every walk back to pruned history ends in a denial. More deniers than groups still end that at once.

The first form of this made a maker's `fetch_fill` wait out a silent broker, and `test_a_share_waits_for_no_silent_broker_and_is_never_anothers` failed. A maker is refused the whole fill as a rule, and then asks for its share. So that first read hears nobody out, and is repeated in full if no share comes.

The port had also weakened two tests, which hid all this: seven liars had become three, and half a second of failing one "busy". Both cases are back. [An earlier entry](bugs/silent-broker-bars-an-expired-keys-cancel.md) had already rejected counting groups.

The cost is that a true "private" takes a round trip to each URL in turn, where it took four. Liars still won against an honest broker that was down for over 5 s, [until that too was heard out](1430-a-broker-that-is-down-is-heard-out.md).
