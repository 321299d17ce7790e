"""An order's life, from the records of its own group, with none of its fills or claims left out."""

from collections.abc import Sequence

from . import records as r
from . import steps
from .answers import admitted_actions
from .errors import Forged
from .evidence import Evidence
from .keys import is_signed
from .network import request_message
from .steps import FillId, Open
from .trades import identified
from .wire import Action, Id, Limit, Ref


def in_order(evidence: Evidence, group: int) -> dict[Ref, object]:
    return dict(sorted(evidence.of(group, object), key=lambda placed: rank(placed[0])))


def rank(at: Ref) -> tuple[int, int]:
    return at.height, at.index


def opened_for(record: object, order: Id) -> tuple[FillId, Open] | None:
    """The fill that `record` opens, if it has `order` as a claimant."""
    match r.step_in(record):
        case fill, Open(legs=legs) as opening:
            return (fill, opening) if any(leg.claimant.order == order for leg in legs) else None
    return None


class Course:
    """What an order's group has recorded, up to any read that finds the order open."""

    offer: Limit | None

    def __init__(self, evidence: Evidence, order: Id) -> None:
        self.order, self._network = order, evidence.verifier.network
        self.records: dict[Ref, object] = {}
        self.still_open: r.OpenOrder | None = None
        for at, record in in_order(evidence, order.group).items():
            self.records[at], self.still_open = record, self._open_in(record)
            if self.still_open:
                break

    @property
    def in_doubt(self) -> tuple[str, ...]:
        """The undecided fills that the read which found the order open left out."""
        end = next(reversed(self.records.values())) if self.still_open else None
        return tuple(map(str, end.in_doubt)) if isinstance(end, r.Provisional) else ()

    def claims(self) -> dict[Ref, r.Claimed]:
        """The results of claims on it, from the first on and with no gap (C1)."""
        claims = {
            at: record
            for at, record in self.records.items()
            if isinstance(record, r.Claimed) and record.offer == self.order
        }
        *before, last = None, *claims
        is_current = not self.still_open or self.still_open.last_claim == last
        if before != [claim.previous for claim in claims.values()] or not is_current:
            raise Forged("the records leave out a claim")
        return claims

    def check_last(self, claims: Sequence[r.Claimed]) -> None:
        """Raises `Forged` if it had later claims, unless it ended before format 5."""
        counts, is_owed = list[int | None](), False
        for record in self.records.values():
            match record:
                case r.Closed(order=id) if id == self.order:
                    counts.append(record.claims)
                case r.Completed(id=id) if id == self.order:
                    is_owed |= record.reason is not None
                case r.Tape(entries):
                    counts += (it.claims for it in entries if it.order == self.order)
                    is_owed |= any(it.time for it in entries if it.order == self.order)
                case r.Filled(terms):
                    own = (
                        it
                        for it in terms.trades
                        if self.order in (it.claimant.order, it.offer.order)
                    )
                    is_owed |= any(it.time for it in own)
        count = next((it for it in counts if it is not None), None)
        if self.still_open or (count is None and not is_owed):
            return
        last = {claim.place: claim.result for claim in claims}
        if count is None or len(last) < count or r.Queued() in last.values():
            raise Forged("the records leave out a claim")

    def _open_in(self, record: object) -> r.OpenOrder | None:
        if isinstance(record, r.Reading | r.Provisional) and record.query == r.FateQuery(
            self.order
        ):
            match record.reading:
                case r.FateReading(r.Answered(open=held)):
                    return held
        return None


class PublicLife(Course):
    """From records that name no account (A6). Raises `Forged` unless the tape has every trade."""

    def __init__(self, evidence: Evidence, order: Id) -> None:
        super().__init__(evidence, order)
        tapes = (record for record in self.records.values() if isinstance(record, r.Tape))
        entries, filled = [it for tape in tapes for it in tape.entries if it.order == order], 0
        for entry in entries:
            if entry.filled != filled:
                raise Forged("the records leave out a fill")
            filled += entry.trade.lots if entry.trade else 0
        if held := self.still_open:
            is_whole, self.offer = held.filled == filled, held.limit
        else:
            is_whole = bool(entries) and (not entries[-1].trade or filled >= entries[-1].limit.lots)
        if not is_whole:
            raise Forged("the records leave out a fill, or the order's end")
        if entries:
            self.offer = entries[0].limit if entries[0].rests else None
        self.tape = tuple(entry for entry in entries if entry.trade)

    def kept_limit(self) -> bool:
        return all(
            it.limit.accepts(it.trade.price) and it.filled + it.trade.lots <= it.limit.lots
            for it in self.tape
            if it.trade
        )

    def check_grants(self) -> None:
        granted = {it.fill for it in self.claims().values() if isinstance(it.result, r.Reserved)}
        trades = (entry.trade for entry in self.tape if entry.trade)
        if not all(trade.is_claimant or trade.fill in granted for trade in trades):
            raise Forged("the records leave out the claim behind a fill")


class Life(Course):
    """Raises `Forged` unless the order's trades add up to what its end says was filled."""

    def __init__(self, evidence: Evidence, order: Id) -> None:
        super().__init__(evidence, order)
        starts = [
            (at, record)
            for at, record in self.records.items()
            if isinstance(record, r.Escrowed | r.Refused) and record.id == order
        ]
        if not starts:
            raise Forged("there is no record that the order ran")
        self._start_at, start = starts[-1]
        self.owner, self.offer = start.owner, start.offer if isinstance(start, r.Escrowed) else None
        self.trades = self._trades()
        if self._filled() != sum(trade.lots for _, _, trade in self.trades.values()):
            raise Forged("the records leave out a fill, or the order's end")

    def signed(self) -> Action:
        for at, record in self.records.items():
            if admitted := r.admission(record):
                request, signature = admitted.request.request, admitted.request.signature
                # Under the first rules, a later request could repeat a used id beside a new one.
                is_exact = request.stamp or len(request.actions) == 1
                found = dict(admitted_actions(admitted)).get(self.order)
                if (
                    found
                    and request.owner == self.owner
                    and (is_exact or rank(at) < rank(self._start_at))
                ):
                    message = request_message(self._network, request)
                    if is_signed(request.signer or request.owner, message, signature):
                        return found[0]
        raise Forged("the records leave out the signed request")

    def grants(self) -> list[Ref]:
        """Where each trade's size was set aside: by a claim on this order, or by its own."""
        first: dict[FillId, Ref] = {}
        for at, record in self.records.items():
            if opened := opened_for(record, self.order):
                first.setdefault(opened[0], at)
        for at, claim in self.claims().items():
            if isinstance(claim.result, r.Reserved):
                first.setdefault(claim.fill, at)
        if any(terms.fill not in first for _, terms, _ in self.trades.values()):
            raise Forged("the records leave out the claim behind a fill")
        return [first[terms.fill] for _, terms, _ in self.trades.values()]

    def _trades(self) -> dict[str, tuple[Ref, steps.Terms, steps.Trade]]:
        """A wide sweep's trades are listed when they are certified, and again when they settle."""
        found: dict[str, tuple[Ref, steps.Terms, steps.Trade]] = {}
        party = steps.Party(self.order, self.owner)
        for at, record in self.records.items():
            if isinstance(record, r.Filled):
                terms = record.terms
                for id, trade in identified(terms):
                    if party in (trade.claimant, trade.offer):
                        found.setdefault(id, (at, terms, trade))
        return found

    def _filled(self) -> int | None:
        for record in self.records.values():
            match record:
                case r.Closed(order=id) | r.Completed(id=id, resting=0) if id == self.order:
                    return record.filled
                case r.Refused(id=id) if id == self.order:
                    return 0
        if self.still_open:
            return self.still_open.filled
        return self.offer.lots if self.offer else None
