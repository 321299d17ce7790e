# A network that has lived

## Problem

Each client's tests ran on founding markets, first members and whole history. Tests of one change at a time existed, but most later bugs needed two:
[a successor and pruning](bugs/python-pruned-head-called-forged.md), or [an added asset and no roster file](bugs/fix-cannot-start-without-its-roster.md).

## Options

| Option | Result |
|---|---|
| Run every existing suite on such a network too | Not built. They assume founding steps, the folder of `dev` and whole history, and three languages would each need the network. |
| Store the network's disks | Not built. A stored network ages past its leases, and tests no upgrade by the present program. |
| Build it once in Python, which already drives each other client | Kept, in `clients/python/tests/lived.py`. |

## Choice

Nearly every call is made by a new program with its own copy of the genesis file. A client that is shared learns the present from its first call, and hides the rest.
The guides' commands are read from the manual itself.

The first try at pruning asked a broker until it denied an old record. That never ended, though no member kept the record: the broker that had once served it went on doing so. It now reads the members' folders.

The network is a test network, since only there does the page trade. So its accounts are public.
