# An answered fence was taken for a delay

**Found by** a review of priority. In a fenced market a few races stalled for a second, with no fault.

**Cause.** A fence is written as a delay of 1,001 ms. `is_behind_delay` took a place's end to be not yet due for all that time, though the fence had its answer. So a line waited for a claim behind that place, while it held up the very end that the place needed.

**Fix.** The delay is over once the fence has its answer. It adds no wait or refusal.

**Test.** `instant::no_claim_stalls_behind_a_fence_that_has_its_answer`, in `market`.
