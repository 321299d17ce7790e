# Empty rounds and the second thread

## The problem

Five simulator seeds (32982883, 41723065, 50476792, 50488791 and 77311712, at `b46d470`) failed with a "stall" of 254 to 455 ms, each while a
group's members were wiped in turn.

## Wrong guesses

We thought that the next member was wiped while the last still had no slot, so that rounds waited for an anchor. A trace of every block showed the
other three running a round every 35 ms throughout. The group never stalled. The long waits were in the queues of the members that had just come back.

## The cause

A member that catches up meets one large commit, which goes to the second thread. From then on every commit follows it there, to keep their order, and
each was a job of its own, even with no inputs. The group was running empty rounds, because the newcomer had asked it to pass the signing floor.
With a job about as long as a round, the member gained almost nothing: it stayed 10 to 35 rounds behind for two seconds, and a member makes no block
more than three rounds past the one that it is executing. All that time it said that it was ready.

## The fix

A commit with no inputs is no longer a job. It goes with the next commit that has inputs, or is applied on the event loop once the thread is done.
All five seeds pass on `b46d470` with that change alone. A busy member also hands over one job for each wave in place of two.

We did not call such a member "lagging". Under load every hot member is behind its DAG now and then, and closing its routes would only move the load.
