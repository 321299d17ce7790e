"""What a client must remember of a request with no outcome, in case it is submitted again."""

from collections import OrderedDict
from collections.abc import Awaitable, Callable, Sequence

from .answers import Outcome, action_ids
from .errors import OrderBarred, OrderNotFound, OutcomeUnknown
from .shares import Share
from .wire import Id, SignedRequest

_MOST_KEPT = 65_536


class LooseEnds:
    def __init__(self) -> None:
        # By order, the outcome of the cancel that was meant to bar it, and may have closed it.
        self._cancels = OrderedDict[Id, Outcome]()

    def note_cancels(self, orders: Sequence[Id], outcomes: Sequence[Outcome]) -> None:
        for order, outcome in zip(orders, outcomes, strict=True):
            if not isinstance(outcome, OrderBarred):
                self._cancels[order] = outcome
        while len(self._cancels) > _MOST_KEPT:
            self._cancels.popitem(last=False)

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


def narrow(outcome: object, span: slice | None = None) -> None:
    """Has an error's request stand for its own call's `span`, or else for its one action."""
    if isinstance(outcome, OutcomeUnknown) and not isinstance(signed := outcome.request, Share):
        at = _position(outcome)
        if at is not None and signed.request.actions[1:]:
            first, last = (span.start, span.stop - 1) if span else (at, at)
            outcome.request = Share(signed.request, signed.signature, first, last)
