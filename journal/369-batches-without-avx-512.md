# Batches of signatures without AVX-512

**Problem.** A second set of 40 machines lacked AVX-512, and was overloaded at the peak. The fast library has no other vector code for x86. `ed25519-zebra`, which was already the second opinion, picks AVX2 when it runs.

µs for each signature, by the example `signatures`, with the fast library's AVX-512 patched out. It is one run on a busy Zen 5 machine, and [entry 3](03-signature-library.md) has much the same ratios from a Xeon.

| | Fast library, portable | Zebra |
|---|---|---|
| Sign; check one | 21; 41 | 24; 36 |
| A header's three | 35 | 27 |
| Batch of 8; 64; 512 | 40; 48; 32 | 25; 32; 14 |
| The same from four keys | 29; 17; 10 | 17; 10; 8 |

**Choice.** Such a processor gives zebra every batch of two or more. Signing and single checks stay, since they would gain little.

Members on different processors must agree, so every test of the rules now puts each batch through both libraries, whatever it runs on. It was not timed on peers.
