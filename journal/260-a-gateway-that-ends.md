# A gateway that ends

`cancel_on_disconnect` acted only when a client left a running gateway, or at the next start. When the gateway itself ended, every client was cut off and its offers went on
trading. A gateway can end by a signal, by a session's error, by a crash or a kill, or with its machine. These were weighed on paper, and only the last was built:

| Idea | Why not |
|---|---|
| At a signal, let each session's task run on until its cancels are answered | It covers only signals. The task sends nothing that its journal lacks, so it is no help on a full disk. |
| Have `cancel_on_disconnect` arm the ledger's dead man's switch | It covers a lost machine too. But an account has one switch in each asset. It would cancel the orders of other sessions and programs, and the gateway's renewals would hide the death of another program that relies on it. |
| Give each order a short expiry, and renew it | A replacement loses its priority, and each order costs a request at every renewal. |
| A second process that takes over the journals | A restarted gateway would wait for its lock, for as long as a group is out. |
| One function that reads the journals and sends cancels | Chosen. |

`leftovers.rs` writes nothing. The gateway calls it after a signal or an error. A second process, the warden, calls it when the gateway's end of a pipe closes. The next run learns of the
closes from the account's history, as it would of any other program's cancels, so the journal needed no new state.

The warden reads the journals first and tries the lock afterwards. If a new gateway holds it, what was read may include that one's orders, so the warden leaves. The new gateway cancels at its start anyway.

A client gets its Logout first, and the Canceled reports after its next Logon. Keeping it connected would have needed a state in which a session refuses orders but serves cancels.

**Cost.** Nothing on an order's path. One idle process, only if a session has `cancel_on_disconnect`. A stop takes one round trip, or 10 s if a group is out.

**Not covered.** A gateway that is frozen, or that dies together with its warden, as in a power cut or a killed container. Only the ledger can act then. A switch for each signing key would make that a safe default, and is a change to the ledger.

The warden has since given way to [a switch in the ledger](530-a-switch-for-one-session.md).
