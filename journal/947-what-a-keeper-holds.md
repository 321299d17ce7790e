# What a keeper holds, and in what order it calls its books

## The problem

A book is fed from four places: the keeper's own actions, the sender's stream, fills that end, and the clock. Acting on one of its events can end a fill or queue an entry. The audit must replay it all exactly, and the sender may be over-faulted (D20, D23, D24).

## Decisions

| Question | Chosen | Left, and why |
|---|---|---|
| When is a book called? | Only when all its events have been acted on. Everything else waits in a queue. | Calling it from inside an event would give `Ran` no single order. |
| One queue for what? | For each sender. Down is for each sender too. | The design said each market, but `Heard` belongs to the stream and must stand behind the entries of all its markets. |
| Where is a claim kept until its entry comes? | In the engine, which refuses it at its deadline. | A table in the keeper would need its own bound and timer. |
| Questions while the sender is out of reach | Numbered, and not sent. Each lapses after its own 2 s. | One every 500 ms would pile up for as long as the outage. One shared number would let later ends go with no wait. |
| What does `Ran` say of the sender's entries? | The whole entry | With only its number, as first built, one group's history could not replay its books. |
| An end's delay and fence | Count from when it leaves the queue | From its arrival, no record would date them. |
| A grant of other bids than those picked | The taker's lots count as settled | Giving them back leaves the book with more than the escrow has. |
| Delisting | Each group closes its offers at once, and sends an `End` to free the book's room | Dropping the book would leave its waiting entries with no answer. |
| Checkpoints | Each book's orders are a table of their own. The rest is encoded as the state is frozen. | Cloning a book takes time for each offer. |

## A wrong guess

At first, lots that came back waited for the commit's budget too, since each call let a large order take another 1,024 offers. The audit then saw fills that had settled and not gone back to their books.
Now they always go back in the commit that ends their fill, and a busy book does no other work in that call.

## Bounds

A sound sender's ends always go, so no count of entries proves a sender faulty, and dropping one would break its stream for good. So the keeper only stops applying that stream, which then says it all again.
It does so past 524,288 waiting entries, or 1.5 GiB that the sender has not acknowledged.

Counting replies toward the engine's own limit of 32 MiB was considered, and not built. Two groups that keep markets for each other could both pass that after a one-way cut with many cancels, and then wait for each other for good.

A sender's bids are refused past twice what a group can hold, and not at the design's 12 million. The book drops stopped offers lazily, so a sound sender can be over that for a while.
