# Stops go by heights, and by no clock

**Problem.** [The first design](95-stop-means-stop.md) ordered two programs' requests by their stamps' times. Tests from outside broke it three ways on real peers.
After a group's clocks stepped back 20 s, an order signed a second before another program's cancel-all still bought. A sweep outlived a stop in a payer that was
not its home, since its stamp was in the home's time. And a bot's quote, signed 20 ms after its own cancel-all, was closed 30 times of 30 in a market with a delay:
only arrivals were judged by their stamps, and what was in the book went by its receipt. Two checks had been loosened to fit the second of these.

## The rule

A held-up order from before a stop can look exactly like a fresh one from a program that has not heard of it. One of the two must be misjudged, and we chose the one
that costs a retry. A request cites the newest certified height that its signer has seen of each group that pays. A stop spares an order only if that cites the stop's height,
or follows it in its own session. The same function decides whether a grant follows a revocation, and a disarming an arming.

That design's journal had turned this down, because "an idle client's next order is refused after any other client's stop". That is still its price. The refusal's own header
gives the height, so one retry is enough. A sweep's refusal comes from its home, so the libraries read the other payers before the retry.

## Choices

| Choice | The other way | Why |
|---|---|---|
| A third form of request | An extra on the first action | An extra belongs to one action, and would cost an allocation for each request. The heights take about 7 bytes and none. |
| The stamp keeps its time | Drop it | It bounds how long a request lasts, so a stop can be forgotten after four minutes. Refusing every height older than the last forgotten stop needs no clock, but would end offline signing. |
| The library does not sign again by itself | It does if the stop is clearly older than the call | "Clearly older" needs a clock. The stamp's time misleads when clocks step back, the stop's age when they step forward, and a commit's time can trail after a stall. It would be the last way for an order to get past a stop. |
| `/v1/prepare` reads first | It cites what its broker has seen | A trader who prepares at one broker and posts at another would be refused until the first happened to read. It costs a prepared order one read. |
| A revocation loses to its own session's later grant | It always runs | Both need the owner's key, so no thief can use that, and a program's own calls keep their order. |
| An arming that cites nothing goes by its time | It must cite too | Two programs that keep one switch alive would refuse each other's heartbeats. A wrong guess there is told to its sender, and leaves the switch armed. |
| The fills that a cancel-all waited for are in a new kind of answer | A record beside the answer | An acknowledgement points to nothing, so a broker could leave that record out. |

## What the sparing of later orders broke

An offer now keeps its session and sequence number, 12 bytes. Writing out the cases found three holes:

- **A thief could hide offers.** Sessions are public, so a stolen trading key could sign with the owner's session and a huge number, and the owner's cancel-all would spare them.
  But an order that was signed after a stop cannot have been escrowed at a height which that stop cites. So after a revocation has been answered, a cancel-all ends them all.
- **One request has one number.** Orders before a cancel-all in its own request share its number with those after it. Marking each order would scan the request for every action.
  Instead the cancel-all keeps the ids that came before it.
- **The Rust client raised a batch's number** when a heartbeat joined it. A cancel-all in that batch then counted as later than a sweep called just after it. A batch that holds a stop now keeps its number.

Python's first version never read a sweep's other payers, since it looked for the refusal in the wrong type. Only a test on real peers showed that.

## Checks

The simulator's check had two errors of its own. It took both clients' copies of an order for one, and it excused every run with a wrong clock. It now follows the session that the admitted request names,
and excuses no clock. The outside checker's two allowances for a sweep's other payer are gone.

## What is left

A switch gives up its takers' fills at once, but a group rations that, since it lets a trader reserve a book for nothing. At first a switch past the ration let a young fill run on,
so strangers could make a taker trade after its switch. Now the ration refuses the order or the arming that would aim a switch at a young fill, and a switch always gives up at once.
A program that writes the second form cites nothing, so it is refused until a stop is forgotten.
