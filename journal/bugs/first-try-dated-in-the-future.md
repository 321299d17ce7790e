# A first try could be dated in the future

**Found by** a review of the design. An independent test of the clients then found that the first fix broke programs (`clients-fast-clock-first-tried-refused`).

**How it showed.** An ioc whose `first_tried` was two days ahead traded, and traded again when it was retried a day later. After the first fix, a program whose clock was 20 s fast had every order refused.

**Cause.** The ledger refuses a retry whose first try is older than its memory of client ids. It allowed for a clock 15 s fast, and believed any date beyond that.

**Fix.** `Rule::PastTries`. An action that is dated over 15 s ahead runs, but its date earns it nothing. An order's id holds for a day, with a bond in a crowded group. A try that the ledger does not know is refused after 23 hours,
so that day covers a clock that is an hour fast. A date beyond that is refused as `retry_too_old`; `malformed` would have invited a new id.

A transfer's id holds for good, so any date is safe. The exception is an id that format 2 forgot: for seven days after that upgrade a date in the future is refused, as no date is.

**Cost.** A dated order that never ran is refused an hour sooner. A program whose clock is over an hour fast must date its orders by group time. In a crowded group a cancel or setting that is dated ahead keeps its id for only a minute, as under rules 3.

**Tried, and left.** Refusing every date over 15 s ahead. Holding each id until its date, which lets one wrong unit of time fill memory for good.

**Test.** In `market`, `client_ids::a_first_try_that_is_dated_in_the_future_is_not_taken_for_a_recent_one`, `an_order_from_a_fast_clock_trades_once_however_late_it_is_retried` and `a_transfer_from_a_fast_clock_is_paid_once_also_if_format_2_forgot_it`.
