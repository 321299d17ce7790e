"""Fill certificates (F5, P3)."""

import base64
import json
from collections.abc import Iterable, Sequence

from blake3 import blake3

from .errors import Forged, RetiredSigners
from .evidence import Evidence, Verifier
from .network import Domain, Network
from .postcard import encode
from .records import Filled
from .roster import Roster
from .steps import (
    Accepted,
    Decided,
    Fill,
    FillCertificate,
    Funded,
    Granted,
    Leg,
    Message,
    Open,
    Panel,
    Ready,
    SharedTerms,
    Stage,
    Step,
    Terms,
    Trade,
)
from .wire import Extract, Ref

_DRAWN_GROUPS = 8
Said = tuple[Extract, Message]


def panel(network: Network, parties: Sequence[int], *, full: bool) -> tuple[list[int], int]:
    """The groups that decide a late fill among `parties`, and how many are a quorum (P1)."""

    def rank(group: int) -> tuple[bool, bytes]:
        name = b"".join(number.to_bytes(2, "little") for number in (*parties, group))
        return group in parties, blake3(name).digest()

    groups = sorted(range(len(network.genesis.assets)), key=rank)[: None if full else _DRAWN_GROUPS]
    size = len(groups)
    if size > _DRAWN_GROUPS:
        return groups, max(size // 2 + 2, (11 * size + 19) // 20)
    return groups, size // 2 + 1 if size < 4 else (size + 1) // 2 + 1


class _Case:
    """What verified records say about one fill's terms."""

    def __init__(self, network: Network, terms: Terms, said: Sequence[Said]) -> None:
        if not terms.trades or any(t.market not in network.markets for t in terms.trades):
            raise Forged("a fill's terms are empty or name an unknown market")
        self.network, self.terms = network, terms
        self.digest = network.digest(Domain.TERMS, terms)
        markets = {network.markets[trade.market] for trade in terms.trades}
        self.parties = tuple(sorted({a.group for m in markets for a in (m.base, m.quote)}))
        self.messages = [(extract.header.group, message) for extract, message in said]

    def check(self) -> None:
        if all(Ready(self.digest) in self.steps(group) for group in self.parties):
            return
        opens = (step for step in self.steps(self.terms.fill.home) if isinstance(step, Open))
        if not (self.announced() and any(map(self.accepted, filter(self.pledged, opens)))):
            raise Forged("neither all participants nor the panel agreed to a fill's terms")

    def steps(self, group: int) -> list[Step]:
        said = (m for by, m in self.messages if by == group and isinstance(m, Fill))
        return [message.step for message in said if message.fill == self.terms.fill]

    def announced(self) -> bool:
        steps = (step for group in self.parties for step in self.steps(group))
        return any(isinstance(step, Decided) and step.terms == self.digest for step in steps)

    def accepted(self, opening: Open) -> bool:
        groups, quorum = panel(self.network, self.parties, full=opening.full_panel)
        votes = {
            (message.step.ballot, group)
            for group, message in self.messages
            if isinstance(message, Panel) and isinstance(message.step, Accepted)
            if (message.fill, message.parties) == (self.terms.fill, self.parties)
            if message.step.terms == self.digest
        }
        ballots = {ballot for ballot, _ in votes}
        voters = ({group for its, group in votes if its == ballot} for ballot in ballots)
        return any(len(by & set(groups)) >= quorum or by >= set(self.parties) for by in voters)

    def pledged(self, opening: Open) -> bool:
        trades, markets = self.terms.trades, self.network.markets
        funded = Funded(self.network.digest(Domain.OPEN, opening))
        payers = {markets[t.market].payer(t.side) for t in trades} - {self.terms.fill.home}
        made: dict[int, list[Trade]] = {}
        for trade in trades:
            made.setdefault(markets[trade.market].payer(trade.side.opposite), []).append(trade)
        legs = [trade.leg for trade in trades]
        return (
            legs == sorted(legs)
            and legs[-1] < len(opening.legs)
            and all(
                covers(leg, [trade for trade in trades if trade.leg == number])
                for number, leg in enumerate(opening.legs)
            )
            and all(funded in self.steps(group) for group in payers)
            and all(Granted(tuple(own)) in self.steps(group) for group, own in made.items())
        )


def covers(leg: Leg, trades: Sequence[Trade]) -> bool:
    """Whether `trades` keep to the leg's claimant, market, side, price, size and named offers."""
    limit = leg.limit
    return sum(trade.lots for trade in trades) <= limit.lots and all(
        (trade.claimant, trade.market, trade.side) == (leg.claimant, limit.market, limit.side)
        and limit.accepts(trade.price)
        and (not leg.offers or trade.offer.order in leg.offers)
        for trade in trades
    )


def _certify_share(evidence: Evidence, at: Ref) -> FillCertificate:
    """One account's share of a fill is certified once both groups of each trade have settled it."""
    terms, markets = evidence.get(at, Filled).terms, evidence.verifier.network.markets
    if any(trade.market not in markets for trade in terms.trades):
        raise Forged("a fill's terms name an unknown market")
    lacking = {
        (asset.group, position, trade)
        for position, trade in terms.numbered()
        for asset in (markets[trade.market].base, markets[trade.market].quote)
    }
    of_fill = [
        (place, record)
        for place, record in evidence.records.items()
        if isinstance(record, Filled) and record.terms.fill == terms.fill
        if record.stage is not Stage.CERTIFIED
    ]
    places = [at]
    # A whole names strangers, so the shortest records are taken first.
    for place, record in sorted(of_fill, key=lambda it: (it[0] != at, len(it[1].terms.trades))):
        if settled := lacking & {(place.group, *trade) for trade in record.terms.numbered()}:
            lacking -= settled
            places.append(place)
    if lacking:
        raise Forged("a group's settlement of the share is left out")
    extracts = (evidence.extracts[place] for place in places)
    return FillCertificate(terms, tuple({id(held): held for held in extracts}.values()))


def certify(evidence: Evidence, at: Ref) -> FillCertificate:
    """The certificate of the `Filled` record `at`. Raises `Forged` unless the evidence has one."""
    filled = evidence.get(at, Filled)
    if filled.share:
        return _certify_share(evidence, at)
    said = [each for place in filled.proof for each in evidence.messages.get(place, ())]
    # A Decided encloses the panel's votes, in case an over-faulted panel group denies its own.
    said += [each for _, message in said for each in evidence.enclosed_in(message)]
    _Case(evidence.verifier.network, filled.terms, said).check()
    return FillCertificate(filled.terms, tuple({id(held): held for held, _ in said}.values()))


def lacks_proof(evidence: Evidence, at: Ref) -> bool:
    """`/v1/records` gives a fill with only the proof that is kept. `/v1/fills` then says why."""
    filled = evidence.records.get(at)
    return isinstance(filled, Filled) and not all(it in evidence.records for it in filled.proof)


def check_certificate(verifier: Verifier, certificate: FillCertificate) -> None:
    """Checks that the signatures decide the terms, and not whether the signers have retired."""
    terms, evidence = certificate.terms, verifier.verify(certificate.evidence)
    for at, record in evidence.records.items():
        own = record.terms if isinstance(record, Filled) and record.share else None
        if own and (own.fill, own.trades) == (terms.fill, terms.trades):
            # A certificate that was read from a file states no positions.
            if isinstance(terms, SharedTerms) and terms != own:
                raise Forged("a share's trades are not at the positions that its record has")
            _certify_share(evidence, at)
            return
    _Case(verifier.network, terms, evidence.said()).check()


def verify_certificate(network: Network, certificate: FillCertificate) -> None:
    """Checks a certificate offline, with the saved roster. Raises `Forged` unless it is proof."""
    verifier = Verifier(network)
    check_certificate(verifier, certificate)
    roster = Roster(verifier)
    for extract in certificate.evidence:
        roster.learn(extract.lineage)
    if roster.retired(certificate.evidence):
        raise RetiredSigners("cannot tell: its signers have been replaced; use confirm_certificate")


def certificate_file(network: Network, certificates: Iterable[FillCertificate]) -> str:
    """The text of a file that `harbourline verify` checks."""
    fills = [base64.b64encode(encode(certificate)).decode() for certificate in certificates]
    return json.dumps({"network": network.id, "records": [], "fills": fills})
