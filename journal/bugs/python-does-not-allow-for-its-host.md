# Python's client does not allow for the program around it

**Fixed.** A tester found these by running the client as CCXT's users do.

| Script | How it showed | Cause, and fix | Test |
|---|---|---|---|
| `outside7-ccxt-cancel-at-exit-leaves-orders` | A cancel in an `atexit` handler failed, and the order stayed. | A finalizer stopped the class's thread at exit, ahead of earlier handlers. It no longer runs at exit. | `test_a_handler_at_exit_can_cancel` |
| `outside7-gevent-freezes-the-process` | Under gevent the first call hung the process for good. | The thread that waits for the core was a greenlet. It is now a real one. | `test_a_program_trades_under_gevent` |
| None | A thread that outlives `main` could not connect to a broker by name. | asyncio looks names up in an executor, which Python has shut down by then. The client then looks them up itself. | `test_a_thread_that_outlives_main_connects_by_name` |
| None | A signal handler that calls the sync class could deadlock. | It waited for a lock that its own thread held, as during `close`. That lock can now be taken twice. | `test_a_signal_handler_can_cancel_during_a_close` |
| `outside7-freqtrade-ends-in-tracebacks` | Each command of Freqtrade ended in tracebacks. | Freqtrade closes an exchange only if its `session` is set. Ours now has a stand-in while it is connected. | `test_freqtrade_sees_that_the_exchange_needs_closing` |
