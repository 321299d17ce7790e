# A slow denial, and fees for a closed reserve

**No bug.**

Both are leads from independent tests. They were judged by reading, and not run.

## A denied private read waits 30 s beside a paused broker

Python raises `Private` once every broker has denied the read or refused a connection. A paused one does neither, so it gets the whole timeout, unless the deniers outnumber the groups. The calls that follow give it only a short wait.

| Promise | Why it holds |
|---|---|
| One peer's word is never final | A denial has no proof, and each group may have a liar. The silent broker may be the only honest one. |
| A paused node costs only time | The answer is `Private` either way. |

## Open orders pay their fees into a closed reserve

| Promise | Why it holds |
|---|---|
| Transfers to a closed reserve, and new orders with a fee for it, are refused (O7) | They are. These orders came before the close. |
| An offer stays fillable until it is filled, cancelled or expired | Closing them would break this, and let a thief with the reserve's key end others' offers. |
| Customers keep their money | Each pays the fee that it signed, and no more. |

The issuer can lose those fees to the thief. It can have the markets halted.
