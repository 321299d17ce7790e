# A test that tells lies

## The problem

The verifier's random test shuffled genuine records, and found 3 of 28 planted omissions (80). The others were found by tests written for each check, which say nothing about a check that nobody thought of.
Most checks guard against records that no sound group signs, and no shuffle makes one.

## What was built

The test holds every key. It takes a true answer as plain data, changes one part, has everyone sign the result, and verifies it. The mutator works on JSON and knows no field: it adds or takes one, flips, drops or repeats an item, or
puts in a value that the same field has elsewhere. Half the time it makes the same change in the fields of a second name, as a liar must.

A signed lie need not be rejected, since nothing may contradict it. So "the same facts" is no longer the oracle. Instead the test states the manual's promises a second time, on the plain data, and any file that verifies must keep them.
That is a second implementation, and shares a blind spot with the first if the manual has one.

Changes that verify are kept for the next step. One change from a true answer does not reach a check such as "an unstamped request of two actions must stand before its receipt"; a walk along the edge of what is accepted does.

Proofs for disputes had no planted omissions at all. They got 13, and two random tests: parts of true history must prove nothing or agree with what the traders were told, and signed lies must never pass for a kept promise.

## Results

`crates/verify/plant-omissions.sh`, seed 0:

| | Planted | Found by the random tests | Found by no test |
|---|---|---|---|
| Shuffling alone (80) | 28 | 3 | 0 |
| Lies in one record at a time | 47 | 40 | 3 |
| Lies in several records of a proof, and a story with a refused claim between two fills | 47 | 43 | 0 |

The three that no test found were all in proofs: the chain of claims, the request's owner, and the signed size. The four that only written tests find are a request under another id, which a file cannot
hold but a live client can be given; one fill listed twice; a claim that passes a waiting one; and a match's place. The last three need changes in several places that agree, or a match in the story.
The random tests found no new fault in the verifier.
