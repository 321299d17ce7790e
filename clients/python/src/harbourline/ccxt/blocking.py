"""The sync class. Its calls run in an event loop on a thread of its own."""

import asyncio
import threading
import weakref
from collections.abc import Callable, Coroutine
from functools import wraps
from typing import Any

import ccxt

from ..client import Client
from .calls import UNIFIED, Calls, description
from .structures import Json


class _Worker:
    """Runs a client's calls, and closes it when it stops."""

    def __init__(self, client: Client) -> None:
        self._client, self._loop = client, asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._work, name="harbourline", daemon=True)
        self._thread.start()

    def run(self, call: Coroutine[Any, Any, Any]) -> Any:
        return asyncio.run_coroutine_threadsafe(call, self._loop).result()

    def stop(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def _work(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.get_loop().run_forever()
            runner.run(self._client.close())


class harbourline(Calls, ccxt.Exchange):  # type: ignore[misc]
    def __init__(self, config: Json | None = None) -> None:
        self._running: tuple[_Worker, Callable[[], object]] | None = None
        self._lock = threading.Lock()
        super().__init__(config or {})
        self._set_up(self)

    def describe(self) -> Any:
        return self.deep_extend(super().describe(), description())

    def close(self, *_: object) -> None:
        """A later call connects again."""
        with self._lock:
            if self._running:
                self._running[1]()
                self._running, self._client = None, self._new_client()

    def _worker(self) -> _Worker:
        with self._lock:
            if self._running is None:
                worker = _Worker(self._client)
                self._running = worker, weakref.finalize(self, worker.stop)
            return self._running[0]


def _blocking(call: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(call)
    def wait(self: harbourline, *arguments: Any, **keywords: Any) -> Any:
        return self._worker().run(call(self, *arguments, **keywords))

    return wait


for _name in UNIFIED:
    setattr(harbourline, _name, _blocking(getattr(Calls, _name)))
