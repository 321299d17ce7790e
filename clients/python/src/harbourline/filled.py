"""The record of a fill. One account's share of it is encoded as a fourth stage."""

from collections.abc import Callable

from .steps import SharedTerms, Stage, Terms
from .wire import U32, PublicKey, Ref, struct


@struct
class Share:
    """Whose share a record is, and the index of the whole in the same commit (A8)."""

    whole: U32
    owner: PublicKey


@struct
class _Settled:
    pass


@struct
class _Certified:
    pass


@struct
class _PairSettled:
    pass


@struct
class _Shared:
    stage: Stage
    share: Share
    positions: tuple[U32, ...]


_WHOLE_STAGES = (_Settled(), _Certified(), _PairSettled())
_Filled = tuple[Terms, tuple[Ref, ...], _Settled | _Certified | _PairSettled | _Shared, int]


@struct
class Filled:
    """With a `share` it repeats one account's trades of the record that it follows."""

    terms: Terms
    proof: tuple[Ref, ...]
    stage: Stage
    held_ms: int
    share: Share | None = None

    @staticmethod
    def encoded_as() -> tuple[object, Callable[[_Filled], "Filled"], Callable[["Filled"], _Filled]]:
        return _Filled, _read_filled, _write_filled


def _read_filled(encoded: _Filled) -> Filled:
    terms, proof, stage, held_ms = encoded
    if not isinstance(stage, _Shared):
        return Filled(terms, proof, [*Stage][_WHOLE_STAGES.index(stage)], held_ms)
    if proof or not 0 < len(stage.positions) == len(terms.trades):
        raise ValueError("a share has a position for each trade, and no proof")
    own = SharedTerms(terms.fill, terms.trades, stage.positions, salt=terms.salt)
    return Filled(own, proof, stage.stage, held_ms, stage.share)


def _write_filled(it: Filled) -> _Filled:
    if not it.share:
        return it.terms, it.proof, _WHOLE_STAGES[[*Stage].index(it.stage)], it.held_ms
    positions = tuple(position for position, _ in it.terms.numbered())
    return it.terms, it.proof, _Shared(it.stage, it.share, positions), it.held_ms
