# `harbourline pass` went by the trader's own clock

**Found by** an independent test of the clients (`cli-pass-goes-by-own-clock`).

**How it showed.** With the clock 2 h slow, a new pass was refused. With it 2 h fast, a pass for 2 s opened the account for 2 h, and could not be withdrawn.

**Cause.** The command never asked the network. The Rust and Python clients date their passes by a group's time.

**Fix.** It reads the time of the broker's group. A key may be kept off the network, as format 3 allowed, so after 5 s with no answer it uses the machine's clock and says so.

**Cost.** One read, or 5 s with no network. The tests need `faketime`.

**Test.** `cli` `operating` `a_pass_goes_by_the_networks_time_or_says_that_it_does_not`.
