"""Brokers' word on why a request has no outcome yet. It is only ever a reason for "unknown"."""

import asyncio
import time
from contextlib import suppress
from typing import Any

from .brokers import EXPLAIN_AFTER, FIRST_PAUSE
from .transport import BrokerError

# An honest broker says these only once it has waited.
_PARTITIONS = {
    "in_doubt": "its group has admitted it, but is cut off from the others in its fill",
    "group_unreachable": "brokers cannot reach a group that it needs",
}
_OUT_OF_TOUCH = {
    "catching_up": "its brokers are cut off from their own group, or are catching up with it",
    "unavailable": "its brokers are cut off from the network",
    "no_connection": "no broker can be reached",
}
# A copy may still run after these, so the request is followed to its outcome.
_REFUSALS = {
    "disk_full": "brokers say that its group is short of disk space, and takes only cancels",
    "overloaded": "brokers say that its group is overloaded",
    "rate_limited": "brokers say that this program sends too much",
}
_ANSWERED, _SLOW = "answered", "timeout"
# Seconds in which a broker that calls a request slow must show anew that it reaches the group.
_SHOWN_WITHIN = 2.0
# Seconds for which a cancel stays sealed, unless every broker says that a full disk refuses it.
_SEALED_FOR = 1.0


class Causes:
    def __init__(self, brokers: int) -> None:
        self._brokers, self._began = brokers, time.monotonic()
        self._enough, self._last, self._ever = min(2, brokers), dict[str, str](), set[str]()
        self._refusers, self._slow_since = set[str](), dict[str, float]()
        self._short_of_disk, self._overloaded = set[str](), set[str]()
        self.agreed_on_overload = asyncio.Event()

    def answered(self, url: str, answer: Any) -> None:
        codes = []
        with suppress(LookupError, TypeError, AttributeError):
            codes = [str(it["error"]["code"]) for it in answer["answers"] if it.get("error")]
        self._note(
            url, next((code for code in _PARTITIONS if code in codes), [*codes, _ANSWERED][0])
        )

    def failed(self, url: str, fault: Exception) -> None:
        self._note(url, str(fault.code) if isinstance(fault, BrokerError) else "no_connection")

    def reached(self, url: str) -> None:
        """That broker has brought a fresh answer from the group."""
        self._slow_since[url] = time.monotonic()

    def calling_it_slow(self) -> list[str]:
        return [url for url, code in self._last.items() if code == _SLOW]

    def _note(self, url: str, code: str) -> None:
        self._last[url] = code
        if code == _SLOW:
            self._slow_since.setdefault(url, time.monotonic())
        if code in _REFUSALS:
            self._ever.add(code)
            self._refusers.add(url)
        if code == "disk_full":
            self._short_of_disk.add(url)
        if code == "overloaded":
            self._overloaded.add(url)
        if len(self._overloaded) >= self._enough:
            self.agreed_on_overload.set()

    def is_disk_full(self) -> bool:
        return self._all_or_enough(len(self._short_of_disk), _SEALED_FOR)

    def is_turned_away(self) -> bool:
        """Whether enough brokers have said so that it is not one broker's fault."""
        return len(self._refusers) >= self._enough

    def partition_at(self, url: str) -> str | None:
        return _PARTITIONS.get(self._last[url])

    def is_agreed(self, wait: float) -> bool:
        return self._all_or_enough(sum(code in _PARTITIONS for code in self._last.values()), wait)

    def _all_or_enough(self, said: int, wait: float) -> bool:
        """Each group may have a liar, so two are enough only once the rest have had that `wait`."""
        has_waited = time.monotonic() - self._began >= wait
        return said >= (self._enough if has_waited else self._brokers)

    async def until_cut_off(self) -> None:
        """Returns once the trader is owed the cause, unless the request is only slow or refused."""
        await asyncio.sleep(self._began + EXPLAIN_AFTER - time.monotonic())
        while any(map(self._is_in_touch, self._last)):  # noqa: ASYNC110
            await asyncio.sleep(FIRST_PAUSE)

    def _is_in_touch(self, url: str) -> bool:
        if self._last[url] == _SLOW:
            return time.monotonic() < self._slow_since[url] + _SHOWN_WITHIN
        return self._last[url] in (_ANSWERED, *_REFUSALS)

    def partition(self) -> str:
        said = (
            why
            for code, why in (_PARTITIONS | _OUT_OF_TOUCH).items()
            if code in self._last.values()
        )
        return next(said, "no broker that was tried so far answers")

    def refusal(self) -> str | None:
        return next((why for code, why in _REFUSALS.items() if code in self._ever), None)
