# A page that can be reloaded

## A lost answer

The page kept an unanswered request in memory, under what it asked, and told the trader to press again. So the same order minutes later got the old answer as if it were new, and a reload forgot the request.

| Option | Verdict |
|---|---|
| A client id made from the order's terms | Two orders on the same terms are often meant. |
| Store the request, and keep "press again" | The later press is still taken for a retry. |
| Store it, and follow it to its outcome unasked | The answer can arrive just as the trader presses again, and that press trades twice. |
| The same, and for a minute after the outcome one such press only shows it | Chosen. The page says that nothing new was sent. |

The request is stored before it is sent, under the network's id.

## A new network

Two runs of `dev` on the same ports had the same genesis file, so nothing could tell them apart, and a request signed for one was valid in the other. It showed in the tests too: a command meant for a stopped network placed an order in another
test's. Each run now has an empty account of its own in its opening balances. The page checks the id when its socket opens, and in the bytes that it is about to sign, since an order can be quicker than the socket.

## Rows that hold still

Each refresh built the list anew, so a press that began on one button ended on another and was lost. Keeping the elements mends that, but not the second tap: when a row goes, the next slides under the finger.
Disabling the list after each change would lose presses again while orders fill. So a closed order keeps its row while the list is pointed at and for 3 s, new rows go last, and what is above the list has a fixed height.
Only when rows do move is the list off, for 0.6 s.

## History

A page of trades or candles ends after 1,000 changes of the book, so three minutes of requotes hid every trade. The page now follows `next` for up to 50 pages, joins a candle's parts, and says so if it
stops early. After a new trade it reads back only to the start of that trade's candle. Adding streamed trades to the candles would be cheaper, but a page of candles does not say which update it reaches to, so a trade could count twice.
