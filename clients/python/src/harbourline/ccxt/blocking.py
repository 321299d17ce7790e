"""The sync class. Its calls run in an event loop on a thread of its own."""

import asyncio
import os
import threading
import weakref
from collections.abc import Callable, Coroutine
from functools import wraps
from typing import Any

import ccxt

from ..client import Client
from .arguments import Params
from .calls import Calls
from .exchange import INHERITED, Base, delegate, unified
from .structures import Json


class _Worker:
    def __init__(self) -> None:
        self._loop, self._process = asyncio.new_event_loop(), os.getpid()
        self._thread = threading.Thread(target=self._work, name="harbourline", daemon=True)
        self._thread.start()
        # What the thread closes when it stops. The exchange itself must be free to be collected.
        self.client: Client | None = None

    def run(self, call: Coroutine[Any, Any, Any]) -> Any:
        running = asyncio.run_coroutine_threadsafe(call, self._loop)
        try:
            return running.result()
        finally:
            # After Ctrl-C, what has not been signed must not be.
            running.cancel()

    def stop(self) -> None:
        if self._process == os.getpid():
            self._loop.call_soon_threadsafe(self._loop.stop)
            if threading.current_thread() is not self._thread:
                self._thread.join()

    def _work(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.get_loop().run_forever()
            if self.client:
                runner.run(self.client.close())


class harbourline(Base, ccxt.Exchange):  # type: ignore[misc]
    def __init__(self, config: Json | None = None) -> None:
        self._running: tuple[_Worker, weakref.finalize[[], harbourline]] | None = None
        # A signal handler may make a call while its thread holds this.
        self._lock = threading.RLock()
        super().__init__(config)
        _ALL.add(self)

    def close(self, *_: object) -> None:
        """Waits for calls under way. A later call connects again."""
        with self._lock:
            if self._running:
                (worker, stop), self._running = self._running, None
                if stop.alive:
                    worker.run(self._disconnect())
                stop()

    def load_markets(self, reload: bool = False, params: Params = None) -> Any:
        return super().load_markets(reload or not self._knows_markets(), params or {})

    def __del__(self) -> None:
        """CCXT's would call `close`, which may wait for the very thread that collects this."""

    def _current(self) -> Calls:
        calls = super()._current()
        if running := self._running:
            running[0].client = calls._client
        return calls

    def _worker(self) -> _Worker:
        with self._lock:
            if self._running is None:
                worker = _Worker()
                self._running = worker, (stop := weakref.finalize(self, worker.stop))
                # The program's own handlers may yet cancel its orders.
                stop.atexit = False
            return self._running[0]


_ALL = weakref.WeakSet[harbourline]()


def _start_afresh() -> None:
    """A forked process has none of its parent's threads, but may have a lock that one held."""
    for exchange in _ALL:
        INHERITED.append(exchange._running)
        exchange._running, exchange._lock = None, threading.RLock()


def _blocking(call: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(call)
    def wait(self: harbourline, *arguments: Any, **keywords: Any) -> Any:
        return self._worker().run(call(self, *arguments, **keywords))

    return wait


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_start_afresh)
for _name in unified(Calls):
    setattr(harbourline, _name, _blocking(delegate(Calls, _name)))
