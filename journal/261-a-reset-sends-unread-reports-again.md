# A reset sends unread reports again

A Logon with ResetSeqNumFlag dropped every report that had a number. A client that died with a fill in its socket, and came back with a reset as many engines always do, never heard of that fill.
FIX has no acknowledgement, so the gateway did not know which reports had been read. These were weighed on paper:

| Idea | Why not |
|---|---|
| Refuse a reset while any report is kept | A client that has lost its numbers has no other way in. |
| Send all kept reports again | Up to 200,000 repeats at each daily reset. |
| Count what the kernel has had acknowledged | That is the tunnel's word, or the client's kernel's. The client may not have read it. |
| Take a client's Logout as proof | It sends that before it has read what is on its way. |
| Warn in the Logon's Text | Nothing that an engine acts on, and no way to get the fill. |
| Ask with a TestRequest, and repeat what follows the last answer | Chosen. Every engine answers one by itself, and only after all earlier numbers. |

A NextExpectedMsgSeqNum counts as such an answer. The repeats have PossResend and their first ExecID, which is how FIX marks what may have come under another number. All reports of orders and trades are repeated, in their order, so the last one that a client sees is still the newest.

The question goes 2 s after an unconfirmed report. Asking with each heartbeat would have needed no timer, but would repeat 30 s of reports.

**Cost.** At most one TestRequest in 2 s, and none on an order's path. A client that resets within about 2 s of a report gets it again though it had read it, and so does one that never answers TestRequests.
The journal gains a number, so its format is 4. In an older journal all reports count as read.
