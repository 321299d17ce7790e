"""The two chains in which each record names the one before: an account's, and a half-book's."""

from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator
from contextlib import suppress
from functools import partial
from typing import Generic, TypeVar

from . import records as r
from .brokers import Brokers
from .clock import Instant
from .errors import Forged, HistoryEnds
from .evidence import Evidence
from .network import Asset, Market
from .reading import Read
from .results import Change
from .steps import Stage
from .trades import settled_trades
from .transport import Query
from .views import balance
from .wire import Ref, Side, struct

T = TypeVar("T")
_FIRST_PAGE, _LARGEST_PAGE = 64, 256
_TRADES_FOR_A_DELTA = 3
# Past this many, a catch-up keeps only where each page starts, and fetches it again.
_MOST_PAGES_HELD = 32


def origin(sequence: int) -> int:
    """The number before its chain's first link. Each market of one name has its own (L2)."""
    return sequence - sequence % 2**40


@struct
class Position:
    """A link's number, and where a broker finds it. Its `origin` is before the first link.

    A head names the undecided fills that may yet add links after it (S2).
    """

    sequence: int
    place: str
    in_doubt: tuple[str, ...] = ()


@struct
class Link(Generic[T]):
    sequence: int
    height: int
    timestamp: int
    before: Position
    value: T


class Chain(ABC, Generic[T]):
    """Numbered links, which are the same at every broker."""

    def __init__(self, brokers: Brokers, group: int, topic: Query) -> None:
        self.brokers, self.group, self.topic = brokers, group, topic
        # As of the last walk that began at the head.
        self.in_doubt: tuple[str, ...] = ()
        self.history_away = self.is_cut = False
        self.needs_pass = "account" in topic and brokers.transport.passes is not None

    @abstractmethod
    async def head(self) -> Position:
        """The newest link, by a fresh read."""

    @abstractmethod
    def links(self, evidence: Evidence) -> dict[int, Link[T]]:
        """This chain's links in `evidence`, by number."""

    @abstractmethod
    def _page_call(self, start: Position | None, size: int) -> tuple[str, Query]:
        """The path and query for about `size` links from `start` back, or from the head."""

    @abstractmethod
    def _page_head(self, read: Read) -> Position:
        """The head, in the answer to a page that has no start."""

    async def start(self, began: Instant) -> Position:
        """The last link that is sure to be older than `began`, however long this takes to ask."""
        start, since = await self.head(), self.time_at(began)
        with suppress(HistoryEnds):
            async for link in self.backward(start=start, size=1):
                if since is None or link.timestamp <= since:
                    break
                start = link.before
        return start

    def time_at(self, moment: Instant) -> int | None:
        """A time that the group had reached at `moment`. It needs a recent read of the group."""
        now = self.brokers.clocks.time(self.group)
        return None if now is None else now - (Instant.now().monotonic - moment.monotonic)

    def run(self, evidence: Evidence, newest: int) -> list[Link[T]]:
        """The unbroken run of links from `newest` down, which must be there."""
        links, run = self.links(evidence), list[Link[T]]()
        while link := links.get(newest - len(run)):
            run.append(link)
        if newest > origin(newest) and not run:
            raise Forged(f"link {newest} of a history is left out")
        return run

    async def pages(
        self, start: Position | None = None, after: int = 0, size: int = _FIRST_PAGE
    ) -> AsyncGenerator[list[Link[T]], None]:
        """The links from `start`, or from the head, back to just after `after`, newest first.

        The first page has about `size`, and later ones grow.
        """
        brokers, size = self.brokers.apart(), min(size, _LARGEST_PAGE)
        while start is None or start.sequence > max(after, origin(start.sequence)):
            size = min(size, start.sequence - after) if start else size
            page = await self._page(brokers, start, size)
            if wanted := [link for link in page if link.sequence > after]:
                yield wanted
            if not page:
                return
            if len(page) < size:
                # A broker could hold us back for ever with short pages, so another has a turn.
                brokers.urls.append(brokers.urls.pop(0))
            start, size = page[-1].before, min(4 * size, _LARGEST_PAGE)

    async def _page(self, brokers: Brokers, start: Position | None, size: int) -> list[Link[T]]:
        if start is None and self.needs_pass:
            # A pass names its page, so that it opens no later one.
            start = await self.head()
            self.in_doubt = start.in_doubt
            if not start.sequence:
                return []

        def use(read: Read) -> tuple[Position, list[Link[T]]]:
            first = start or self._page_head(read)
            try:
                return first, self.run(read.evidence, first.sequence)
            except Forged:
                if start or self.links(read.evidence):
                    raise
                return first, []

        try:
            first, page = await brokers.read(*self._page_call(start, size), use, group=self.group)
        except HistoryEnds:
            if start is None:
                self.in_doubt = (await self.head()).in_doubt
            raise
        if start is None:
            self.in_doubt = first.in_doubt
            if not page and first.sequence > origin(first.sequence):
                # A head that is no longer kept is left out. Asked for by place, brokers say why.
                return await self._page(brokers, first, size)
        return page

    async def backward(
        self, after: int = 0, start: Position | None = None, size: int = _FIRST_PAGE
    ) -> AsyncGenerator[Link[T], None]:
        """Every link after `after`, newest first."""
        async for page in self.pages(start, after, size):
            for link in page:
                yield link

    async def between(self, after: int, last: Position) -> AsyncGenerator[Link[T], None]:
        """The links after `after` and up to `last`, oldest first."""
        starts, held = [last], list[list[Link[T]]]()
        async for page in self.pages(last, after):
            if len(held) == _MOST_PAGES_HELD:
                starts.append(held[-1][-1].before)
                held = []
            held.append(page)
        for page in reversed(held):
            for link in reversed(page):
                yield link
        for number in reversed(range(len(starts) - 1)):
            async for link in self.between(starts[number + 1].sequence, starts[number]):
                yield link


@struct
class Commit:
    """An account's change, where each of its records stands, and any of its requests at hand."""

    change: Change
    places: tuple[Ref, ...]
    admitted: tuple[r.PartlyAdmitted, ...]


class AccountChain(Chain[Commit]):
    """An account's changes in one asset."""

    def __init__(
        self,
        brokers: Brokers,
        asset: Asset,
        account: bytes,
        certificates: bool = False,
        requests: bool = False,
    ) -> None:
        topic = {"channel": "account", "account": account.hex(), "asset": asset.symbol}
        super().__init__(brokers, asset.group, topic)
        self._asset, self._account, self._certificates = asset, account, certificates
        self._requests = requests

    async def head(self) -> Position:
        query = {"accounts": self._account.hex(), "assets": self._asset.symbol}
        return await self.brokers.read("/v1/balances", query, self._page_head)

    async def position(self, height: int) -> Position:
        """The account's change at this height, which must exist."""

        def use(read: Read) -> Position:
            for at, change in read.evidence.of(self._asset.group, r.Account):
                if (at.height, change.account) == (height, self._account):
                    return Position(change.sequence, str(height))
            raise Forged(f"the account's change at height {height} is left out")

        return await self.brokers.read(
            *self._page_call(Position(0, str(height)), 1), use, group=self.group
        )

    def _page_head(self, read: Read) -> Position:
        query = r.BalancesQuery((self._account,))
        held = read.reading(self._asset.group, query, r.Balances).holdings[0]
        return Position(held.sequence, str(held.height), read.in_doubt[self.group])

    def _page_call(self, start: Position | None, size: int) -> tuple[str, Query]:
        query: dict[str, str | int] = {"asset": self._asset.symbol, "limit": size}
        query |= {"records": "false", "certificates": "true" if self._certificates else "false"}
        if self._requests:
            query["requests"] = "true"
        if start:
            query["height"] = start.place
        return f"/v1/accounts/{self._account.hex()}/history", query

    def links(self, evidence: Evidence) -> dict[int, Link[Commit]]:
        by_height: dict[int, list[Ref]] = {}
        admitted: dict[int, list[r.PartlyAdmitted]] = {}
        for at in evidence.proofs.concerning(self._asset.group, self._account):
            by_height.setdefault(at.height, []).append(at)
        for at, record in evidence.of(self._asset.group, object):
            if (whole := r.admission(record)) and whole.request.request.owner == self._account:
                admitted.setdefault(at.height, []).append(whole)
        return {
            account.sequence: self._link(
                evidence, at, by_height.get(at.height, []), admitted.get(at.height, [])
            )
            for at, account in evidence.of(self._asset.group, r.Account)
            if account.account == self._account
        }

    def _link(
        self, evidence: Evidence, at: Ref, places: list[Ref], admitted: list[r.PartlyAdmitted]
    ) -> Link[Commit]:
        account, timestamp = evidence.get(at, r.Account), evidence.time(at)
        if len(places) != account.records:
            raise Forged(f"records of the change {at} are left out")
        records, proofs = {place: evidence.records[place] for place in places}, {}
        for place, record in records.items() if self._certificates else ():
            if isinstance(record, r.Filled) and record.stage is Stage.SETTLED:
                # The other group may be out of reach, and ours has signed for the settlement.
                with suppress(Forged):
                    proofs[place] = evidence.proofs.certify(place)
        trades = settled_trades(self.brokers.network, account, timestamp, records, proofs)
        change = Change(balance(self._asset, account, timestamp), trades, (*records.values(),))
        before = Position(account.sequence - 1, str(account.previous))
        commit = Commit(change, (*places,), (*admitted,))
        return Link(account.sequence, at.height, timestamp, before, commit)


class DepthChain(Chain[r.Depth]):
    """The changes to half a book. The sell half lists the market's trades, and has pages."""

    def __init__(self, brokers: Brokers, market: Market, side: Side) -> None:
        topic = {"channel": "book", "market": market.key, "side": side}
        super().__init__(brokers, market.payer(side), topic)
        self._market = market

    def book(self, levels: int, read: Read) -> r.Book:
        return read.reading(self.group, r.BookQuery(self._market.number, None, levels), r.Book)

    async def head(self) -> Position:
        query: Query = {"market": self._market.key, "limit": 1}
        return await self.brokers.read("/v1/depth", query, partial(self._head_in, 1))

    def _page_head(self, read: Read) -> Position:
        return self._head_in(0, read)

    def _head_in(self, levels: int, read: Read) -> Position:
        book = self.book(levels, read)
        return Position(book.sequence, str(book.last), read.in_doubt[self.group])

    def _page_call(self, start: Position | None, size: int) -> tuple[str, Query]:
        query: Query = {"market": self._market.key, "limit": _TRADES_FOR_A_DELTA * size}
        return "/v1/trades", {**query, "from": start.place} if start else query

    def links(self, evidence: Evidence) -> dict[int, Link[r.Depth]]:
        return {
            depth.sequence: Link(
                depth.sequence,
                at.height,
                evidence.time(at),
                Position(depth.sequence - 1, str(depth.previous)),
                depth,
            )
            for at, depth in evidence.of(self.group, r.Depth)
            if depth.market == self._market.number
        }
