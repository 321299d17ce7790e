# Watches of orders and balances cannot be resumed

**Open.** A tester found it by reading the manual beside the calls.

**How it shows.** The manual said to resume any stream by passing the last `sequence` as `after`. Python's `watch_orders` and `watch_balance` take no such argument, so what happens between two of them is not told. No fix was tried.

**Test.** Python's `known_issue_watches_of_orders_and_balances_resume`.
