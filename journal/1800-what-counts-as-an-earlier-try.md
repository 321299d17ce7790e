# What counts as an earlier try

## Problem

A call that sends nothing says nothing of an earlier try, so it gave the id of one that was under way. Three places looked for such tries, each with its own filter. One matched [anything with the client id](bugs/unsent-call-gets-another-actions-id.md), one left out orders for nothing, and one left out nothing. The client asks who holds an id with four kinds of action, and no filter knew them all.

## Options

| Option | Result |
|---|---|
| Filter by asset and kind, as the ledger does | Mends the three finds. A transfer of 7 would still get the id of a transfer of 5, and be called paid. |
| Give no id, and say `retry_too_old` | The least code, and never wrong. But this is the usual path in an outage, and a loop that repeats on `OutcomeUnknown` would break. |
| Match a hash of the call's parameters | A repeat with a fresh `near` would miss its first try, and be called safe. |
| **Match the terms that the call states** | Kept. |

## The rule

An earlier try is an action of this client that has no outcome, could run, and has the call's client id and the terms that it states. `only_asks` names the actions that cannot run, and `Tries::under_way` is the one place that leaves them out. `calls/src/repeats.rs` compares market, side, size, price, payee and what is replaced, so the asset and the kind need no filter. At first it compared no memo, fee, cost or expiry, [which was a mistake](bugs/unsent-order-of-another-cost-is-called-filled.md). The context's list of names is gone.

## Another program

`resolve` in another program said [`never_ran` of a lost repeat](bugs/resolve-says-a-repeat-never-ran.md). It has only the id, and the group never saw the request.

| Option | Result |
|---|---|
| Never say `never_ran` of another's action | Sound. But programs with no client ids are the ones that need `resolve` after a restart, and all would lose their answer. |
| Search history for any named action | A transfer's id holds for good, so the search has no end. |
| An odd deadline for named actions | A request has one deadline, so a batch would split and lose its order. |
| **Pick the action's random number so that four bits of its id say so** | Kept. |

A named order or transfer takes 16 hashes of its id on average, and any other 1.07. With eight bits it would take 256, which by our estimate costs more than its signature. `/v1/prepare` and `harbourline prepare` were at first left out, so `resolve` said `never_ran` of their lost repeats. They now mark ids too. An id that was made elsewhere has the mark one time in 16, and then errs on the safe side. The tape shows ids, so it now shows which orders have a client id, though not whose they are.

The page gives each action a new client id and stores all its tries. With the mark, a reload would have turned its "it never ran" into "it may have run". So `resolve` takes `byItself`.
