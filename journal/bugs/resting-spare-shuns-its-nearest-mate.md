# A resting spare shuns its nearest mate

**Found by** a trial between sites, in which a quarter of the brokers had medians of 459 to 475 ms against 384 to 407.

**Cause.** A spare may complain of the member at its own site as it goes to rest. A complaint lapses only in a judged round, and a resting spare judges none. So its routes avoided that member for good, and its traders' orders crossed to another site and back.

**Fix.** A resting spare's complaints lapse by time alone. In that trial a taker's p99 fell from 510, 549 and 517 ms to 449, 471 and 457.

**Test.** `g7_a_resting_spares_complaint_lapses`.
