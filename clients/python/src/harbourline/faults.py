"""What brokers' failures in one call add up to. None of it is proof, so no one broker decides."""

from collections import Counter
from collections.abc import Collection

import aiohttp

from .errors import HistoryAway
from .transport import BrokerError

_NOT_KEPT, _AWAY = ("not_found", "pruned"), "history_away"
_AGREE_ON_NOT_KEPT, _AGREE_ON_PRIVATE = 3, 2


class SeemsPruned(HistoryAway):
    """Most brokers say that it is pruned, but they may all be liars.

    A call that only gives less for it goes on. Nothing is skipped for good.
    """


class Faults:
    def __init__(self, urls: Collection[str]) -> None:
        self._urls, self._failures, self._denials = urls, Counter[str](), Counter[str]()
        # Of the brokers with denials, those whose last was for good.
        self._sure: set[str] = set()
        # Those that may just be too old to find it.
        self._blind: set[str] = set()
        self._barring: set[str] = set()
        # How many times in a row each has refused a connection.
        self._absences, self._was_denial = Counter[str](), False

    def note(self, url: str, fault: BaseException) -> None:
        code = fault.code if isinstance(fault, BrokerError) else None
        self._failures[url] += 1
        is_denial = code in _NOT_KEPT or code == _AWAY
        self._was_denial = is_denial or code == "private"
        if code in _NOT_KEPT:
            self._sure.add(url)
        elif code == _AWAY:
            self._sure.discard(url)
        if isinstance(fault, BrokerError) and fault.may_be_blind:
            self._blind.add(url)
        self._denials[url] += is_denial
        is_absent = isinstance(fault, aiohttp.ClientConnectorError | ConnectionRefusedError)
        self._absences[url] = self._absences[url] + 1 if is_absent else 0
        if code == "private":
            self._barring.add(url)

    @property
    def count(self) -> int:
        return self._failures.total()

    def earn_a_pause(self) -> bool:
        """A broker that denies is well, so only a whole round of denials earns one."""
        return not self._was_denial or not self.count % len(self._urls)

    def are_final(self) -> bool:
        """Whether every broker has had its say, so that the call need not wait out its time."""
        if self.mean_private():
            return all(url in self._barring or self._is_down(url) for url in self._urls)
        is_heard = (self._denials[url] > 1 or self._is_down(url) for url in self._urls)
        return all(is_heard) and self.mean_history_ends()

    def leave_only(self, waiting: Collection[str]) -> bool:
        """Whether every broker has failed, but for those that the call is `waiting` for."""
        return all(self._failures[url] or url in waiting for url in self._urls)

    def _is_down(self, url: str) -> bool:
        return self._absences[url] > 1

    def mean_private(self) -> bool:
        return len(self._barring) >= min(_AGREE_ON_PRIVATE, len(self._urls))

    def mean_denied(self) -> bool:
        return self.mean_private() or self.mean_history_ends()

    def unheard(self) -> list[str]:
        """The brokers that may yet serve what others have denied."""
        return [url for url in self._urls if not (self.has_denied(url) or self._is_down(url))]

    def has_denied(self, url: str) -> bool:
        return bool(self._denials[url]) or url in self._barring

    def outnumber_liars(self, groups: int) -> bool:
        """Whether an honest broker has denied the history, since each group may have one liar."""
        return len(+self._denials) > groups

    def mean_history_ends(self) -> bool:
        """For good, or while a member is away."""
        return self._suffice([url for url in self._urls if self._denials[url]])

    def mean_not_kept(self, groups: int) -> bool:
        """Callers skip such history for good, so an honest broker must have said so."""
        able = self._sure - self._blind
        has_honest = len(able) > groups or able.issuperset(self._urls)
        return has_honest and self.suggest_not_kept()

    @property
    def may_need_newer_broker(self) -> bool:
        return bool(self._sure & self._blind)

    def suggest_not_kept(self) -> bool:
        return self._suffice(self._sure)

    def _suffice(self, deniers: Collection[str]) -> bool:
        """A broker that is silent may have the history, so most must deny it.

        They must also be three, or all that are not down.
        """
        up = sum(not self._is_down(url) for url in self._urls)
        return len(deniers) >= min(_AGREE_ON_NOT_KEPT, up) and 2 * len(deniers) > len(self._urls)
