# The simulator spent one trade's proceeds twice

**Found by** simulator seed 21000072: a trader "cannot spend what a certificate gave it". Nothing was lost.

**Cause.** After each answer with a fill, the simulator has the seller transfer exactly its proceeds. In this seed the *buyer's* order was sent again after 45 s, and its second answer had the same certificate. The seller had received 486 atoms and spent 486. The fourth transfer asked for the last 90 again, and was rightly refused.

**Fix.** The simulator spends each trade once. The check itself is unchanged.

**Test.** `seeds::proceeds_are_spent_once_though_their_certificate_comes_twice`.
