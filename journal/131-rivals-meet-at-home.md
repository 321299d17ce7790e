# Rivals meet at home, and only harm is charged

## The problem

Four in five sweeps lose, to a rival or to a cancel. Each loser reserved offers in up to seven groups, died, was retried, and then owed a second of
abort budget. At 500 a second from 36 firms, the budget refused 244 of 619 sweeps that had no rival at all ([figures](130-sweeps-as-a-star.md#figures)).

## The line

Rivals share a home, so they can wait there while the first one claims (C8). Makers tell the home what the named offers have left, and the home refuses the losers with
no message. In the ledger's test, 50 rivals cost the same messages and the same time as one.

The trial's line had no bound, let a later sweep pass one that waited, and refused a sweep that had waited 3 s. That would let a few failing sweeps refuse an honest one that
wait-die would have served. Here each offer has a queue in order of arrival, and the line never refuses for waiting: after 1 s, or with 256 ahead, a sweep claims as it
used to. So the line can only save work. The cost is that a network slower than 1 s loses the saving.

The home's sizes are upper bounds, and loose for sweeps that ran side by side: each takes its lots off the size that it was told. Taking them off the
latest size would be tighter, but wrong if the maker had settled that sweep through the panel before it spoke. Losers of such a crowd go to the makers.

## The budget

A stale sweep and one that is built to fail look alike, since an attacker can name an offer that it has just cancelled. So the reason for a failure cannot
tell them apart, but the harm can: a sweep pays ten times the time in which another claim wanted what it held (C6).

The trial had makers report that time to the home, which needed a message and a memory of ended attempts. Here each group keeps its own debts and refuses
for itself. They are kept by home as well as by trader, since a maker does not check the trader's signature and an over-faulted home could run up anyone's.

The test has three kinds of victim: a take, an ioc, and a sweep in line. The third was at first never charged for. A maker's note woke the waiter just before
the refusal came, so that nobody seemed to be waiting.

On a starved machine, with waits of 5 s, five sweeps were still refused for their budget, one of them a lone one. One stale sweep that the network had held up
was enough. So a wait now counts for 1 s at most.

A firm whose stale sweeps really do hold up others, for over a tenth of the time in one group, is still refused there. The generator's sweeps name offers far from the
top of the book, so they do not show how often honest firms would be.

## Rivals with different homes

The outside checker found three sweeps with three homes, on links of 40 ms, that were all refused after 3 s while their offers stayed free: one contest in 200. The
oldest had died at once behind younger ones, which wait-die never asks. The cause is the shelter (C7): the rivals' own failures shelter the market, and then any waiter
made every sweep die that would queue, for whatever offer. Now only a waiter that could take that offer does. In a ledger test of such contests 2 of 60 had no winner before, and none after.
Rivals can still all lose where waiters could take their very offers, or more than 64 wait.
