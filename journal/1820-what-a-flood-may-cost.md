# What a flood may cost

## The problem

Five ways for a stranger to flush a retention had been closed one at a time, and a tester then found three more: orders that wait, a switch that newcomers are told of, and plain reads. Two more floods used up a short group's reserve. We looked for one rule under which no flood, whoever sends it, pushes out others' history or stops a group.

## There is no such rule

A disk is finite, so under a flood that does not end, a group must delete something or refuse something.

- **Deleting only the flooder's.** A flood from many keys with an atom each is, byte for byte, what as many small traders send. Any rule that deletes the one deletes the other.
- **Refusing only the flooder.** The same, and [1620](1620-a-least-age-for-history.md) measured it: 40 keys were not slowed.
- **Even reads last.** A certified answer needs a commit, and the next header names it. So the chronicle grows by 90 bytes for each, whatever history drops.

Only a price on actions, or shares that go by funds and time, could tell the two apart. Either is a feature. So [a funded key's flood](bugs/passing-requests-flush-a-retention.md) stays open.

For floods that no funds stand behind there are rules. Each of the old patches named a *cause* of lasting bytes, and so missed the next. These go by the bytes.

## The three rules

**1. A retention counts only what funds have paid for.** The store takes from each file's size its passing records, its commits that hold nothing else, and what the ledger has marked. It does not ask why they are there. They lie on top of the retention, in up to half of the disk's spare room.

**2. Whatever an owner with no funds makes last is charged.** The ledger used to charge a list of actions. It now charges, and marks, every request that lasts and is not paid for. A way that we have missed is thereby counted, and pushes nothing out. Refusing still takes knowing the causes, since an action's records are not known until it has run.

**3. The last half of the reserve is for cancels.** The short group used to guess which inputs were harmless, such as a bid that crosses. It still lets those in, but only until half of a member's reserve is gone. That is measured on the disk, so a wrong guess costs half a reserve and no more.

## What else was weighed

None of these was built.

| Option | Why not |
|---|---|
| No bound on what lies on top | The tester's reads leave 100 MB an hour. Honest polling of a quiet group would fill its disk, and it would never trade again, since only trade moves a retention on. |
| A fixed bound of 1 GiB | Ten hours of reads, and too much for a small disk. |
| Count a file as the lesser of its size and its paid bytes | Paid bytes are known before compression and a file's size after. A flood would lift each file to the former, and so still shorten the retention. Subtracting errs toward keeping. |
| No allowance, given rule 1 | A stranger could fill a disk with no retention at 3 MB a second. |
| Let a grant or a wait pass, and state it again once its owner has funds | The only way that we see to refuse no honest grant. The ledger would have to store each signed grant, and the audit and statements accept one that comes late. |
| Tell newcomers nothing of a switch with no funds | It looked needless, but an owner whose funds are all in the newcomer has none in the founders that must tell it (L9). |
| Ration bids that fail, or strangers' cancels | Any rate fills a reserve in the end, and the flooder would use up honest takers' ration at once. |

Our first draft let waits use the whole allowance. In a busy group some fill is always open, so one honest program that had run out of funds would have barred everybody's grants, at an order a second. Waits now get half.

## What it costs

- A disk may hold more than its retention for good, and not only for minutes. There is one more empty file for each file of history.
- The allowance is now 5 MiB, for the same 5,000 requests, since the charge must cover salts and a commit's header.
- A stranger can still have the grants of owners with no funds refused, for up to an hour after it stops. It can now also have their waiting orders refused as `in_doubt`, as it could by filling the room for waits. Where an asset has joined, it can keep them from arming a switch again.
- Asks cannot be taken in the last half of a reserve.
- A request that moves funds costs no more to admit, and any other has the one look at its account that it had. A commit with no passing record costs the store nothing more.

## What is left

- Reads, sweeps from a third group, and the cancels of a key with funds still write to the last half of a reserve.
- A stranger's commit that also holds a record of the group's own counts, but for its passing records.
