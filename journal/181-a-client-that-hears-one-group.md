# A client that hears one group

## The problem

A client asked other groups who the members are, and after 2 s went on with whatever it knew. With no roster that was the genesis file. So whoever held three retired keys of a group, and
could keep a newcomer from the other groups for 2 s, could show it any balance. Our own test made its forged certificate that way.

## Why one case cannot be closed

Take two worlds. In one the group's members are unchanged, and a partition hides all other groups. In the other they have been replaced since the client last looked, and the retired keys
hide the other groups. The client receives the same bytes in both. It must believe in both or wait in both. So a client that can use its own group during a partition can be deceived about
handovers since its last look, and the only choice is how old that look may be. And if every group that it reaches has been retired, no waiting helps.

## Options

| Go on alone | Cost |
|---|---|
| Always, after 2 s | The fault. |
| Never | Each command is a new client. In a network of two assets with one group down, nobody could read a balance or get a cancel's answer. |
| If there is a roster file | It closes the reported case only. A file from a year ago knows as little as none. |
| If two groups confirmed the roster within a day | Chosen. |

A day is a judgement. Anyone who traded today can work through a partition. To deceive that trader, two seats of one group must change hands that same day, three old keys must be turned against it, and it must be cut off
from every other group. Proof-of-stake light clients call this a trusting period, but there a bond makes it a guarantee. Here it only bounds the exposure.

Two groups are the least that give each one a witness other than itself. The client sends its calls at once as before, so a newcomer's cancel still runs; only the answer waits, and the error names the cause.
After each 2 s in vain it asks five other groups, since in a large network the first five may all be on the far side.

The time is in the roster file, not the file's date, which a copy would renew. It is written at most once an hour. There is no switch: someone whose other groups are gone for good can set the time by hand.
The Rust client, the Python client and `audit --from` share the rule.
