# Who must die, and who pays for a failed sweep

## Fewer deaths than the first design

The starting design applied wait-die to every claim that queues on several offers. By that rule a fok would die
behind any older fok in the queue, and a race of foks over two offers would turn into the retries that
[queueing](35-queue-or-retry.md) is there to avoid.

A deadlock needs a cycle of waits. Inside one group there is none, because a claim joins all its queues in one
step of one order. So every cycle passes through a sweep that holds offers in one group while it waits in
another. We call such a sweep an obstacle, and also any claim that ties several offers behind one. Age is checked
only against obstacles, which each offer lists apart, so the check does not grow with the queue. This is an
argument, not a model check. In 40 seeded rings of three sweeps, exactly one won each time, and none waited for a
timeout.

One of our own tests expected a younger fok on two offers to wait behind an undecided sweep. It died, and a later
order took one of the offers. The rule was right and the test wrong: such a fok does tie two offers together.

## Two faults found

- **A failed sweep cancelled its trader's offers.** Own offers in a claim's way were closed when the maker's
  group granted. Another group could then fail the sweep. A spaced trace ended with other balances than the naive
  exchange's. They are now reserved at the grant, and closed only when the legs settle.
- **Rival sweeps with no winner.** On an overloaded machine, with commits of about a second, one sweep hit the 2 s
  deadline after its rival had given up. A fok or sweep that times out is now retried within its 3 s, as one that
  dies is. With commits that slow there may be no time left, so both can still be refused.

## The abort budget

Only a sweep with two maker groups can reserve offers and then fail by its trader's design, so nothing else is
charged. Takes, foks and stale claims cannot trip the budget at all. A stale sweep and a malicious one look the
same, so the allowance is generous: about 30 quick failures in a row, and then about one a second.

Keys cost nothing, so the broker owes a share too. That lets a stranger harm a broker's other clients, which we
limit in two ways. A trader that is already over its own limit adds nothing to its broker's debt. And the debt is
kept for each ordering member apart, since a lying member can name any broker.

The budget is kept at the home. A trader with many keys and many brokers can still keep some offers reserved for
much of the time, for the price of funding them. A budget for each market would stop that, but would let the same
trader shut honest sweeps out of the market. [Sheltering](59-sheltering-a-market.md) does it without refusing anyone.
