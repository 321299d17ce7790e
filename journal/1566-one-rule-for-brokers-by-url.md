# One rule for brokers that are reached by URL

## Problem

No broker can prove a denial. A client that dials members knows their groups, so two of one group include an honest one. A client that has only URLs knows nothing of the kind, and [each call had its own stand-in](bugs/brokers-are-counted-four-ways.md):

| Decision | URLs that it took in 0.7.0 | Now |
|---|---|---|
| An order is turned away | More than there are groups, and at most 8 | All in reach |
| An order gets no room | 2, of at most 4 | All in reach |
| A walk through history ends | At least 3, even if fewer were up. More than there are groups silenced the rest. | All have said so, or have had their time |
| A search is complete | The first 4 | All |

## Options

| Option | Result |
|---|---|
| Leave brokers that are down out of the count | One line. But a broker that answers pings and nothing else still bars every read, and liars still outvote. |
| Call history pruned only if every URL says so | One dead URL would then end every stream that starts in pruned history, for as long as it is listed. |
| **Ask all, and grade the result** | Kept. |

The grade is as it was. If some URL never answered, a denial is "away" or an unconfirmed "private", which no caller takes for "none". History is still called pruned if more URLs say so than there are groups, but only after the others have had their time. So liars decide only where no honest broker answers at all.

Where brokers give different denials, the commonest is told. With the last one, a single liar could choose.

Every search ends with an empty page, which is a denial. Waiting four fifths of the timeout for a dead URL there would have made a proof take 24 s. So a search does not wait for a broker that has refused two connections.
