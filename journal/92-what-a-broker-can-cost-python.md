# What a broker can cost the Python client

## The problem

Python decodes slowly, on the thread that runs every other call. The released client
decoded a whole answer before it checked any signature. A 29 MiB answer, with a genuine header and 11 million empty records, held
the event loop for 8.5 s and took 872 MB.

A smaller cap on bytes does not mend that. Honest answers run to megabytes, and a few megabytes of tiny values still cost seconds.

## What was done

- An extract's header is decoded and checked first. It says how many records its commit has, and that bounds the two lists after it.
- JSON is not parsed if it has over 500,000 commas and brackets, which takes three scans of the bytes to find out.
- Genuine extracts can be repeated at will, so checking gives way to other tasks every 5 ms. A padded answer then loses its race to
  the next broker, as a slow one does.

The same answer now costs 0.25 s and 53 MB. An immediate order costs the same CPU as before, 2.5 ms.

An over-faulted group can still sign a record of up to 4 MiB of tiny values, and that is decoded in one go.

## The clock

The client took a group's time from the highest header that it had seen, plus its monotonic clock. That clock stands still in a
suspend, and a group whose clocks went back runs at half speed. An estimate now comes only from answers to the client's own
fresh questions. It lasts 30 s, and ends when the wall clock and the monotonic one part.

A virtual machine can be suspended with both clocks stopped. Its next request is then long past its admit-by time, and the ledger
says only that it has forgotten. The client searches the account's history, finds that nothing ran, and signs again.

The first simulation moved the client's clock back 45 s, and the released client passed it. It never let admit-by times fall, so
it reused the last one, which was still valid. After a real wait of 45 s it ended as `OutcomeUnknown`; the new one cancels in 40 ms.
