# Tiny accounts filled the room for early reductions

**Fixed**, before its release.

**Found by** an independent test of [the fixes for taking back](../620-ends-that-come-before-their-order.md), on real peers.

**How it showed.** 6,152 keys held 32,768 of them. Another trader's first was `overloaded`, and its order sold 10 in place of 1.

**Cause.** The group had a limit besides the shares.

**Fix.** That limit is gone, so every account has room for four. Like bars, they are bounded by the requests that a group admits in four minutes.

**Test.** None in the repository for a crowd. The case was run again on real peers.
