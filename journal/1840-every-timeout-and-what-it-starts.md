# Every timeout that calls somebody absent, and what it starts

## The problem

With no fault, a run on forty machines counts about 3,000 `peers_found_down`, 300 to 2,000 `route_moves`, 5,000 to 20,000 inputs that brokers send again, and 30,000 clients' copies. The busiest group's spare nearly always wakes. That group, the hub, is healthy but busy: its rounds take 70 to 300 ms, and one turn of its loop up to 100.

[1532](1532-timeouts-that-blame-others.md) listed the timeouts from their constants and the manual. This entry follows each through the code of `453f13a7`, and replaces that one's last three tables. Its table of the ledgers' timeouts stands, with the additions below. **All of this is by reading. No loop was measured,** so each names the count that would confirm it.

## The loops

1. **Backup senders.** A reply from the hub takes a commit and a certificate there, and a commit here. With rounds of 200 ms or more that passes the cap of 600 ms, whatever the estimator has learnt. An acknowledgement counts only once *our* group has ordered it, so the hub's own queue counts against all 59 partners. It backs up toward each and says so, and each then follows. So the hub gets every stream twice, and from 1.2 s three times. Duty grows fourfold at each relapse, to 60 s, and so outlasts its cause. *Count: backups in the hub, against the rest.*
2. **One late block keeps the spare awake.** One slot timeout at any one member is a complaint. The wait is made of means, and a long turn is in no other term. A complaint doubles at each relapse within 16 s of the last one's end, so one miss in half a minute holds it at 16 s. A fourth member doubles the messages, and wakes by fetching up to 512 kB from a busy one. *Count: `slot_timeouts`.*
3. **That moves a route.** After 0.8 s with no slot a member is out, and every broker sends again all that it has open on that route. Once the spare works a member can fall four rounds behind. It then answers pings as not ready, and is down at once for all who ask. While a route is closed, both others carry its streams. *Count: `routes_taken_over`.*
4. **One peer that is down makes the next likelier.** A pong queues behind data and unread sockets at both ends. A peer's own lateness is excused only if its timer ran late. Each new verdict begins an alert of 2 s, in which silences count fourfold and data no longer clears a ping. A mate that is down draws a complaint, which leads to 2. *Count: `peers_found_down`, after the start.* Those of the start are by design: links come up, and peers that are joining are not ready.
5. **A broker's estimate knows only the last commit.** Each answer weighs a sixteenth, and answers come in clumps, so the deviation falls to nothing. A gap of twice the last fill then sends again all that is open on the route. Apart from that, a route is left if two seals open later than 1.5 times the median fill of *all* groups. That sends nothing again, and is our guess for most `route_moves`.
6. **A client has one patience for all groups,** so the hub's jobs are its overdue tenth. The budget of copies is each client's own, so N clients give a slow hub 10 N a second for as long as it is slow.

Loops 2, 3 and 4 feed each other, and all six add to the hub's inputs. Three mistakes recur: a mean stands for a peak, a cap lies below a healthy time, and a peer's own backlog counts against another.

## The list

A number in the last column is that of a loop.

### `replica`

| Timeout | It starts | Why that stops, or how it spreads |
|---|---|---|
| The slot wait: 25 ms, a round trip, and up to 300 ms for queues and execution. With small commits, 90 ms or two round trips at most. | The round goes on, with a complaint | **2** |
| A member's mean lateness passes 4 ms, a round trip and the queues, twice in three rounds or four times in 32 | A complaint | **2** |
| A seal's part is two slot waits late; a signature is 8 commits behind | A complaint | **2** |
| A round or a certificate is a slot wait old. Between sites, sooner while rounds roll. | A call to the spare, for 300 ms | It lapses by itself, but costs the fetch of **2**. |
| A member has owed a block for 1 s | It counts as down | That ends the judging of slowness, which only spares work. |
| A member adds half as much again as both others and 30 ms, for 0.5 s or more | The spare takes its slot and route, for 16 to 256 s | It is relative, and waits 2 s between changes. Each change costs the copies of **3**. |
| A member is over 4 rounds behind | It is not ready, and refuses inputs | **3** |
| No progress for 150 ms and two slot waits | A fetch from one member, then from all; a call to the spare | One is open for each member, and its answer is sized to the link. |
| A certificate is 1.5 slot waits old | A fetch of signatures from all, each 150 ms | They are small. |
| A fetch has no answer for 0.5 to 4 s; a checkpoint's chunk for 2 to 16 s | It is asked again | The wait doubles, and the server's rate is bounded. |
| The spare ignores a nudge for 2 s | It is reported | Nothing is sent. |
| A certificate has waited four round trips for its words | It is checked and queued. That group's words are doubted for 10 s. | **Late words make the hub check both,** for as long as it is late. It is bounded at twice the work. |
| A starting member has two answers of three for 0.1 to 3 s, or no times for 2 s | It goes on | Once at a start. |
| The valve | New work waits | It takes work away. |

### `peer`

| Timeout | It starts | Why that stops, or how it spreads |
|---|---|---|
| A peer that was asked is silent for 2 to 64 times its mean, up to 1 s | A ping | Needless ones raise the multiple, to about three a second. |
| A pong takes over 80 ms, the hops and twice that peer's peak, up to 360 ms. A mate that has missed a round gets less. | It is down: routes close, inputs go again, an alert begins | **4** |
| A mate is late, and unheard for 80 ms | Its routes close, to all groups | **3** |
| A member has had no slot for 0.8 s, or less on a quick network | The spare takes its route | **3** |
| A stream has no new acknowledgement for a turn, of at most 600 ms | A backup sender, at both ends | **1** |
| A stream is 15 round trips and 600 ms late | No more words to that group | It takes work away. |
| A route answers nothing for twice its mean and four deviations, up to 3 s | It moves for 60 s, and its inputs go again, three times in all | **5**. The wait doubles from the third move. |
| Two seals open late | The route moves for 60 s | **5**. Frames are no longer shared, and between sites the way is longer. |
| An answer takes 400 ms | Pings, to find the nearest member | Their gap grows to 32 s. |
| A line has no answer for 250 ms to 1 s | A probe | One read at a time from each broker. |
| A group has answered nothing for 1.5 s; a request has waited 0.5 to 3 s | A refusal, or another reason for it | It takes work away. |
| Inputs have waited 1 s with two mates unheard; a sync takes 30 ms or 5 s | The member is not ready | It takes a true fault. Its clients move, once. |
| A member gives no history for 1 to 4 s, or no repair for 2 to 16 s | The next is asked | One at a time, and a late answer counts. |
| A subscription is not renewed for 5 s | It lapses | It takes work away. |

### `commit` and `market`

These are [1532](1532-timeouts-that-blame-others.md#between-ledgers)'s, with two additions.

| Timeout | It starts | Why that stops, or how it spreads |
|---|---|---|
| A stream makes no progress for 500 ms (R2) | Its oldest messages again | A busy hub's round trip is over that. A bare acknowledgement that is repeated goes by all three routes, which adds to **1**. |
| Any give-up, appeal or Decided | Three routes at once | It triples the cost of each late fill, so the refusals of [1530](1530-slow-is-not-out-of-reach.md) must come first. |

### `client`

| Timeout | It starts | Why that stops, or how it spreads |
|---|---|---|
| An answer takes 1.5 times the 90th percentile, or 1.125 if another broker has answered a later job | A copy | **6** |
| A ping takes twice as long as recent ones, and 60 ms | The broker is mute, and its jobs move | Two copies of each are free. **A hub's member in a long turn fires it.** |
| A later broker answers first; a ping takes twice another's and 250 ms | The broker is avoided for 1 to 64 s | No more than a third are blamed. |
| A broker is mute for 4 s, or does not greet in 8 s | A new dial | They back off to 2 s. |
| A job is overtaken by 3 s, or by a silence of 1 s | A free copy | As many are under way as the group answers in 750 ms. |
| A seal is unanswered for 1 s; a cancel has no locks for 2 s | A read of the locks; a plain cancel | One read a second at most. |
| A feed is 0.5 s behind | Another broker | It reads a member's cache or history, and a gap once. |
| No room in 1.9 s; a group is silent for 3.5 or 9 s | A refusal or an explanation | The caller decides. An explanation costs a read a second. |

## Wrong guesses

1532 said that a backup sender goes by a message's age. It goes by the last progress, and the trouble is the cap. It also missed that the *receiver* of an overload starts the backups.
