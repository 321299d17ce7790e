# Two liars pass a maker's share off as the taker's fill

**Open.** [A port of an old Python test](../2080-the-deleted-python-tests.md) showed it. No fix was tried.

**How it shows.** Accounts are private, and a taker has bought from two makers in one fill. Two of its brokers call that fill private, and offer one maker's genuine share. The honest broker is a second slow. `fetch_fill` then gives a certificate of one trade of the two, and Python does not say that it is a share. With one liar, or a prompt honest broker, it gives both.

**Cause.** A maker is refused the whole fill as a rule, so `whole_or_share` does not hear out the other URLs after two denials. It then takes any share, though this reader may see the whole.

**Test.** Python's `known_issue_two_liars_pass_no_share_off_while_the_honest_broker_is_slow`.
