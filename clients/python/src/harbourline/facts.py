"""A group's certified answer to an action."""

from collections.abc import Sequence
from dataclasses import field

from . import records as r
from . import wire
from .network import Network
from .steps import FillCertificate, Trade
from .wire import Action, Id, Ref, SweepLeg, struct

Verdict = (
    r.Escrowed
    | r.Completed
    | r.Refused
    | r.Closed
    | r.Reduced
    | r.NothingToCancel
    | r.Transferred
    | r.Acknowledged
)


@struct
class Answer:
    """A group's certified answer to an action, with the verified fills that it lists."""

    id: Id
    record: Verdict
    timestamp: int
    fills: dict[Ref, FillCertificate]
    effects: r.Effects | None = None
    # When this group settled each of those fills. A wide sweep's legs settle after its answer.
    settled: dict[Ref, int] = field(default_factory=dict)
    # The order's receipt, if that is in an earlier commit.
    earlier_receipt: Ref | None = None
    # What the first try signed, if this answers a retry in another market of that name (L2).
    first_action: Action | None = None

    @property
    def ending_own(self) -> tuple[str, ...]:
        """The owner's offers that gave way to the order. They can trade until they close (O6)."""
        return tuple(map(str, self.effects.own_offers)) if self.effects else ()

    @property
    def counted(self) -> int:
        """The lots that a replaced order's fills took off this order's signed size (O3)."""
        return self.effects.replaced.counted if self.effects and self.effects.replaced else 0

    @property
    def totals(self) -> r.Totals | None:
        """Set in place of `fills` if those are too many to carry (O14)."""
        return self.effects.totals if self.effects else None

    def trades(self) -> list[Trade]:
        return [trade for fill in self.fills.values() for trade in fill.terms.trades]

    def misfit(self, network: Network, owner: bytes, action: Action, full_size: bool) -> str | None:
        """Why it cannot be a sound group's answer to `action`, as `owner` signed it."""
        told = self.record, [fill.terms for fill in self.fills.values()], self.effects
        return network.genesis.misfit((self.id, owner, action), full_size, told)


def legs_of(action: Action) -> Sequence[SweepLeg]:
    """What an order, take or sweep asks of each market."""
    match action:
        case wire.Place(limit=limit):
            return [SweepLeg(limit, ())]
        case wire.Take(limit, offer):
            return [SweepLeg(limit, (offer,))]
        case wire.Sweep(legs):
            return legs
    return []
