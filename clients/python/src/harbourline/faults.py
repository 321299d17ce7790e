"""What brokers' failures in one call add up to. None of it is proof, so no one broker decides."""

from collections import Counter
from collections.abc import Collection

from .transport import BrokerError

_NOT_KEPT = ("not_found", "pruned")
_AGREE_ON_NOT_KEPT, _AGREE_ON_PRIVATE = 3, 2


class Faults:
    def __init__(self, urls: Collection[str]) -> None:
        self._urls, self._failures, self._denials = urls, Counter[str](), Counter[str]()
        self._barring: set[str] = set()

    def note(self, url: str, fault: BaseException) -> None:
        code = fault.code if isinstance(fault, BrokerError) else None
        self._failures[url] += 1
        self._denials[url] += code in _NOT_KEPT
        if code == "private":
            self._barring.add(url)

    @property
    def count(self) -> int:
        return self._failures.total()

    def earn_a_pause(self) -> bool:
        """A broker that denies is well, so only a whole round of denials earns one."""
        return self.count != self._denials.total() or not self.count % len(self._urls)

    def are_final(self) -> bool:
        """Whether every broker has had its say, so that the call need not wait out its time."""
        if self.mean_private():
            return all(self._failures[url] for url in self._urls)
        return all(self._denials[url] > 1 for url in self._urls)

    def mean_private(self) -> bool:
        return len(self._barring) >= min(_AGREE_ON_PRIVATE, len(self._urls))

    def mean_not_kept(self) -> bool:
        """A broker that is silent may have the history, so most must deny it, and three or all."""
        brokers, deniers = len(self._urls), sum(self._denials[url] > 0 for url in self._urls)
        return deniers >= min(_AGREE_ON_NOT_KEPT, brokers) and 2 * deniers > brokers
