# A settled fill's certificate cannot be fetched while its other group is away

**Open.** A tester showed it with `known5-k104-*`. It was once [taken for no bug](limits-that-break-no-promise.md).

**How it shows.** A trade has settled in both groups, and one is then paused. The other lists the trade, but `certificate` and `fetch_fill` time out.

Python's `fetch_history(certificates=True)` then raises `Unavailable` too, as it does when nobody vouches for the other group's old extract. In that case 0.6.0 listed the trade with no certificate. [A port of its test](../2080-the-deleted-python-tests.md) showed this.

**Cause.** A certificate needs each group's signed `Ready`, and each keeps only its own. Keeping the partner's would cost three signatures and a Merkle path for each fill. That was not tried.

**Test.** Python's `known_issue_a_settled_fill_has_its_certificate_while_its_other_group_is_down`, and `known_issue_nor_if_certificates_are_asked_for`.
