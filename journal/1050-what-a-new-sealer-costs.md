# What a new sealer costs

## The problem

A member did three scalar multiplications for each sealer that it did not know, one by one, on its loop: 152 µs on a Xeon, and 135 on the Zen 5 below.
In [the standard load](930-the-standard-load.md) about 44% of actions bring a new sealer, so at the peak the busiest group meets about 7,000 a second. That was a whole core, of the one that a small machine leaves it.
On 40 machines the baseline refused over a quarter of the peak's actions.

## Why three?

A part counts when two holders give the same, and any three members must open a seal. So each part needs three holders, and that makes four locks, three to a member. The resting spare gives no parts, and never paid.
We looked for a new kind of seal first. None of these was built.

| Seal | A member pays | Why not |
|---|---|---|
| One secret with each member, and the sealer deals the shares | 1 product | A sealer who is also a member deals good shares to some, and decides later whether the seal opens. Commitments and proved complaints do not help: whatever count of good shares opens a seal, a dealer can leave the honest ones one short of it. |
| The same, checked once when the sealer first comes | 1 | The members must agree on the check before anything is readable. That is one more commit for every new trader. |
| Threshold ElGamal, with shares on a line | 1 product and 3 square roots, for **every** seal | Opening shows the sealer's secret, so no trader is ever known. About 45 µs by a library. |
| The sealer sends the three products, and the member checks them in a batch | 1 product and 4 terms of a batch | About 55 µs by a library, and 384 bytes more in each seal. |
| One holder works a product out for the others | 1.3 to 1.7, and checks | A hop before the vote, or the author does all three. |
| ML-KEM | About 30 µs | 3 KB more in each seal |

Those costs are reasoned. Each would also change every client, and none comes near what the old seal costs once its shape is used:

- The three products have **one point**, so they can share its doublings.
- All sealers meet **the same three scalars**, so one sealer can go in each lane, and no lane needs a table look-up of its own.

So the format is as it was, and a client pays what it did.

## The arithmetic

µs for one sealer, in batches of 32: the least and the median of 200 timings. The ways took turns on a busy Zen 5, by the example `agreeing`.

| Way | Least | Median | One alone, median |
|---|---|---|---|
| Format 6: `curve25519-dalek` with AVX2 | 110 | 137 | 135 |
| The same with one square root, and one inversion for the batch. Other processors now use this. | 91 | 112 | 126 |
| That with dalek's AVX-512 code, which takes a build setting | 61 | 67 | 81 |
| aws-lc, which has s2n-bignum's ladder | 63 | 96 | 126 |
| [A ladder in eight lanes](trials/x25519-ladder.patch) | 20 | 25 | 79 |
| **A shared comb in eight lanes, with AVX-512 IFMA** | 7.0 | 9.0 | 94 |
| **The same in four lanes, with AVX2** | 37 | 52 | 222 |

commonware's X25519 takes one fresh secret for each exchange, and its lanes are private. No library is under 60 µs, so `crates/curve` is our own. [Entry 331](331-our-own-arithmetic-and-allocator.md) turned such code down for 3%. This is a factor.

The comb takes 364 doublings and 172 additions for all three scalars, where three windows take 756 and 213. With the square root and the inversion that is about 4,700 field products.
By count, four teeth, six teeth and two combs are all within 5% of five teeth. A product is about 100 vector instructions, so at four a cycle and 3.5 GHz the floor is about 4.5 µs a sealer.

**Without AVX-512 the target of well under 50 µs is missed:** it is 37 to 52. A product there is four times the instructions for each lane. One sealer alone costs more than it did, and two cost less. No such machine was timed; these runs only turned the wider code off.

### What failed on the way

- **Inlining everything** gave 35,000 instructions for AVX2, and 56 to 85 µs: no better than aws-lc. `#[inline(never)]` did nothing on a function with its own target features. It works on a plain function that calls one.
- For AVX-512 it cost 35 µs more in each call from a cold cache, which is how a quiet member always calls. Each formula is now compiled once. `fearless_simd`'s tokens do that with no unsafe code.

## By itself, on peers

One of the three working members ran the slower way, by turns, so all met the same noise. It is 12 peers at 10,000 actions a second on three shared cores, with 1.2 million traders, at `f1ac40c6`.

| That member used | Its processor time over the others' |
|---|---|
| The library, in batches | 1.78, 1.57, 1.65 |
| AVX2, as first inlined | 1.41, 1.45, 1.22 |

On 40 two-core machines at three sites, `29b6421a` has this and [more seals in a block](1052-seals-in-a-block.md). At the peak it refused 14 and 33 actions for load, where the baseline refused 154,823. The arithmetic took 0.058 of a core on the busiest members, or about 5% of their time.

## How it was checked

- Each method is compared with aws-lc's ladder on random keys and scalars, and on ones with long runs of ones and zeros. So are keys that are no points, not reduced, or of small or mixed order. One run had 340,000 keys.
- The field's types allow only sums that cannot overflow, and a test runs the largest limbs that they allow.
- Under valgrind's memcheck, with the scalars marked as unset, the AVX2 code has no branch or address that depends on them. A planted branch was found. Overflow checks were off for that run, as they are branches that are never taken. valgrind cannot run AVX-512, so there only the shared code has been checked.

A wrong product would make one member's parts differ from the others', and they would take it for a liar. It could not open a seal wrongly, since two holders must agree. Two members with the same fault would agree, and all would then drop that seal alike.
