# What Freqtrade takes for granted

## Problem

The manual says that Freqtrade trades here. The real program [sold more than it had bought](bugs/freqtrade-sells-more-than-it-bought.md), [bought twice](bugs/freqtrade-buys-twice-after-a-pause.md), and [could not sell with a fee](bugs/freqtrade-cannot-sell-with-a-fee.md).
Each time, our answer was within CCXT's rules, and Freqtrade's source shows that it assumes more.

## Options

| For | Option | Result |
|---|---|---|
| A part-filled IOC | `expired` for every program | Tried first. CCXT's own test of an order allows only `open`, `closed` and `canceled`, and failed. It would also break programs that wait for `canceled`. |
| | `expired` under Freqtrade | Kept. It sells 0.1 BTC, where it sold 0.16. |
| An unknown outcome | Follow it for the whole `timeout` | Kept for every program, if there is no client id. It covers a pause of 12 s, but none past 30 s. |
| | Send a cancel at the timeout | Not built. The order is ahead of it at the members that are up. |
| | Answer the next order with the last one's outcome | Not built. Freqtrade's next order may have another price, and another bot may mean two equal orders. |
| | Follow it for up to a day under Freqtrade | Kept. It holds 0.1 BTC after a pause of 45 s. Other programs keep their `timeout`. |
| A fee on top of a sale | Cut the sale's size | Not built. By its source, Freqtrade then keeps a rest that it cannot sell, and the position never closes. |
| | Pay a smaller fee | Rejected. That ignores the option. |
| | Show `free` less the fee under Freqtrade | Kept. It has its own rule for a wallet that is up to 2% short. For other programs, `free` and `used` still add up to `total`. |
| | Give a purchase's fee in the base asset under Freqtrade | Added, since that rule failed for a small rest and for a higher fee. `info` has the fee as it was paid. |

## Choice

The three differences are in one file, and hold when the program has imported Freqtrade. An option would leave every present configuration losing money.
