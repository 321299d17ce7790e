# api-unconfirmed-broker-calls-groups-unreachable: a broker with no lease said that every group was out of reach

**Who found it.** An independent test of the lease, on two groups with one stopped.

**How it showed.** `/v1/groups` gave `reachable: false` for the broker's own group, whose four members answered. So nothing showed which group was down.

**Cause.** With no lease a client reads no answer (T3). The call took each read that had no result in 3 s for a silent group.

**Fix.** If a read has no result and the members are unconfirmed, the call fails with `unavailable` and says so.

**Cost.** Such a broker gives no roll call either. `harbourline status` needs no lease, and names the silent members.

**Test.** `a_broker_that_cannot_confirm_the_members_calls_no_group_unreachable`.
