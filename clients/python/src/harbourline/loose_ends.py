"""What a client must remember of a request with no outcome, in case it is submitted again."""

from collections import OrderedDict
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from .answers import Outcome, action_ids
from .errors import OrderBarred, OrderNotFound, OutcomeUnknown
from .wire import Id, SignedRequest

K = TypeVar("K")
V = TypeVar("V")
_MOST_KEPT = 65_536


class LooseEnds:
    def __init__(self) -> None:
        # By the identity of an error's own copy of its request.
        self._spans = OrderedDict[int, tuple[SignedRequest, slice]]()
        # By order, the outcome of the cancel that was meant to bar it, and may have closed it.
        self._cancels = OrderedDict[Id, Outcome]()

    def narrow(self, outcome: object, span: slice | None = None) -> None:
        """Has an error's request stand for its own call's `span`, or else for its one action."""
        if isinstance(outcome, OutcomeUnknown) and id(outcome.request) not in self._spans:
            at = _position(outcome)
            own = outcome.request = SignedRequest(
                outcome.request.request, outcome.request.signature
            )
            if at is not None:
                _keep(self._spans, id(own), (own, span or slice(at, at + 1)))

    def span_of(self, signed: SignedRequest) -> slice:
        return self._spans.get(id(signed), (signed, slice(None)))[1]

    def note_cancels(self, orders: Sequence[Id], outcomes: Sequence[Outcome]) -> None:
        for order, outcome in zip(orders, outcomes, strict=True):
            if not isinstance(outcome, OrderBarred):
                _keep(self._cancels, order, outcome)

    def has_cancels(self, signed: SignedRequest) -> bool:
        return any(it in self._cancels for it in action_ids(signed.request))

    async def cancels(
        self, send: Callable[[SignedRequest], Awaitable[list[Outcome]]], orders: Sequence[Id]
    ) -> list[Outcome]:
        """The outcomes of the cancels of one request's orders. An unknown one is asked anew."""
        asked: dict[bytes, list[Outcome]] = {}
        found = [self._cancels.get(it) or OrderNotFound(str(it)) for it in orders]
        for n, said in enumerate(found):
            if isinstance(said, OutcomeUnknown) and (at := _position(said)) is not None:
                if (key := said.request.signature) not in asked:
                    asked[key] = await send(said.request)
                found[n] = asked[key][at]
        return found


def _position(error: OutcomeUnknown) -> int | None:
    ids = [*map(str, action_ids(error.request.request))]
    return ids.index(error.id) if error.id in ids else None


def _keep(kept: OrderedDict[K, V], key: K, value: V) -> None:
    kept[key] = value
    if len(kept) > _MOST_KEPT:
        kept.popitem(last=False)
