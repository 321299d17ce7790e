# Three roles over two tables

## The problem

`peer` was 44 flat files. 19 of them were `impl Peer` over one struct of 37 fields, and the same functions served broker,
gateway and member, working out from the sender which they were. Three people needed those files at once for fixes.

## What was done

First came pure moves and renames, by script (`99251f9`). The simulator's counts on seeds 0 to 59 were the same before and after.

Then each role became a type with its own state (`fd1a6bc`). The plan was one role at a time, but every file read the time and
the outbox through `Peer`, so the first role would have touched all of them. It was one change, drafted aside and merged in minutes.

- **A context, and not more arguments.** Identity, time and the ways out are one `Context`. The tables that all roles use are one `Shared`.
- **Roles never call each other.** Two calls had gone in circles. A route that closes now leaves a note, and so does an input
  held back for the next hop's rate. The peer's turn hands those notes to the roles.
- **One table of watches.** One for each role would be tidier, but a hot member would look up each record three times. We did not build that.
- **One table of health.** The failure detector, the replica's view, peers' scores and warnings all write to it. The stream
  sender still keeps its own timers for backups.

This second step does not give the same trace. A member that has dropped out of the order now has requests moved off it at once,
and the scale of timeouts is updated ten times a second and not on each use. We relied on the tests and the simulator's checks.

## What went wrong

The script renamed the type `Turns`, and with it a comment that began "Turns what is due".

## Not done

The broker takes no replica, but a peer without a seat cannot yet be opened, and routes are still indexed by the genesis file's groups.
The client keeps its own estimator, budget of copies and one cache. The heuristics for finding faults were moved, and not tested one by one.
