"""Fetches the certificates of fills that have settled."""

from collections.abc import AsyncGenerator
from contextlib import suppress
from functools import partial

from . import records as r
from .brokers import Brokers
from .chains import AccountChain
from .errors import BadRequest, CannotTell, Forged, Unavailable
from .fills import lacks_proof
from .proofs import fetch_fills
from .reading import Read
from .results import Order, Trade
from .steps import FillCertificate, Stage
from .trades import own_trades
from .transport import BrokerError
from .wire import COUNTERSIGNED, Id, Ref

# A pair of a sweep settles after its group has the certificate, unless it had to appeal.
_LONGEST_GAP_MS = 600_000


async def fetch_certificate(brokers: Brokers, at: Ref, account: bytes | None) -> FillCertificate:
    certificate = await _fetch(brokers, at, account)
    await brokers.gather_vouchers(certificate.evidence)
    return certificate


async def _fetch(brokers: Brokers, at: Ref, account: bytes | None) -> FillCertificate:
    if at.height >= COUNTERSIGNED:
        raise BadRequest("that place is in no history; the order's own answer has the certificate")
    found = await brokers.race(partial(_record_or_share, brokers, at, account))
    if isinstance(found, FillCertificate):
        return found
    whole = await _find_whole(brokers, at, *found, account)

    async def attempt(url: str) -> FillCertificate:
        found = await _record_or_share(brokers, whole, account, url)
        if not isinstance(found, FillCertificate):
            raise Forged(f"the record {whole} is not a whole fill")
        return found

    return await brokers.race(attempt)


async def confirm_certificate(brokers: Brokers, certificate: FillCertificate) -> None:
    """Raises unless the present members stand behind it (T4)."""
    await _check_signatures(brokers, certificate)
    terms, evidence = certificate.terms, certificate.evidence
    committed = [extract for extract in evidence if not extract.header.is_countersigned]
    await brokers.race(lambda _: brokers.confirm(committed))
    # Countersigned records are in no history, but the fill that they tell of must be.
    order = terms.trades[0].claimant.order
    if len(committed) < len(evidence) and terms not in await fetch_fills(brokers, order):
        raise Forged("the countersigned fill is not in the group's history")
    await brokers.gather_vouchers(committed)


async def _check_signatures(brokers: Brokers, certificate: FillCertificate) -> None:
    with suppress(CannotTell):
        return brokers.verifier.signatures.check_certificate(certificate)
    await brokers.learn_assets()
    try:
        return brokers.verifier.signatures.check_certificate(certificate)
    except CannotTell:
        raise Forged("it rests on an asset that has never joined") from None


async def _record_or_share(
    brokers: Brokers, at: Ref, account: bytes | None, url: str
) -> FillCertificate | tuple[r.Filled, int]:
    """A broker that refuses the whole record is asked for the share, so none waits for another.

    One that leaves out some of the proof is asked in the same way, and then says why it lacks that.
    """
    try:
        found = _certificate_or_pair(
            at, await brokers.ask(f"{url}/v1/records/{at}", {}, group=at.group)
        )
    except BrokerError as error:
        if error.code != "private":
            raise
        found = None
    if found is not None:
        return found
    return _certificate_of_share(
        at, account, await brokers.ask(f"{url}/v1/fills/{at}", {}, group=at.group)
    )


def _certificate_or_pair(at: Ref, read: Read) -> FillCertificate | tuple[r.Filled, int] | None:
    """`None` if the broker must search for the certificate: of a share, or one that it left out."""
    record = read.evidence.records.get(at)
    if record is not None and not isinstance(record, r.Filled):
        raise BadRequest(f"the record {at} is not a fill")
    if record is not None and record.share:
        return None
    if record is not None and record.stage is Stage.PAIR_SETTLED:
        return record, read.evidence.time(at)
    return None if lacks_proof(read.evidence, at) else read.evidence.proofs.certify(at)


def _certificate_of_share(at: Ref, account: bytes | None, read: Read) -> FillCertificate:
    """Of the account's own part of the fill at `at` if there is one, and else of that record."""
    for place, filled in read.evidence.of(at.group, r.Filled):
        share = filled.share if place.height == at.height else None
        if share and (place == at or (share.whole, share.owner) == (at.index, account)):
            return read.evidence.proofs.certify(place)
    return read.evidence.proofs.certify(at)


async def _find_whole(
    brokers: Brokers, at: Ref, pair: r.Filled, time: int, account: bytes | None
) -> Ref:
    """A fill of three or more groups has its certificate in an earlier record of each party."""
    owners = [party.owner for trade in pair.terms.trades for party, _ in trade.sides()]
    owner = account if account and account in owners else owners[0]
    chain = AccountChain(brokers, brokers.network.assets[at.group], owner)
    async for page in chain.pages(await chain.position(at.height)):
        for link in page:
            for place, record in zip(link.value.places, link.value.change.records, strict=True):
                if isinstance(record, r.Filled) and _includes(record, pair):
                    return place
        if page[-1].timestamp < time - _LONGEST_GAP_MS:
            break
    raise Unavailable(f"the group settled {pair.terms.fill} without the whole fill's certificate")


def _includes(whole: r.Filled, pair: r.Filled) -> bool:
    is_same_fill = (whole.stage, whole.terms.fill) == (Stage.CERTIFIED, pair.terms.fill)
    return is_same_fill and set(pair.terms.trades) <= set(whole.terms.trades)


async def paged_trades(brokers: Brokers, owner: bytes, order: Order) -> AsyncGenerator[Trade, None]:
    """The trades behind an order's totals, each checked as those in an answer are."""
    network, id, left = brokers.network, Id.parse(order.id), order.filled - order.counted
    rates, sign = (
        {(id, id.group): order.fee.ppm if order.fee else 0},
        1 if order.side == "buy" else -1,
    )

    async def attempt(at: Ref, url: str) -> list[Trade]:
        read = await brokers.ask(f"{url}/v1/records/{at}", {})
        if lacks_proof(read.evidence, at):
            read = await brokers.ask(f"{url}/v1/fills/{at}", {})
        fill, time = read.evidence.proofs.certify(at), read.evidence.time(at)
        return list(own_trades(network, owner, fill.terms, at, time, fill, rates))

    for at in map(Ref.parse, order.totals.places if order.totals else ()):
        for trade in await brokers.race(partial(attempt, at)):
            is_ours = (trade.order, trade.symbol, trade.side) == (
                order.id,
                order.symbol,
                order.side,
            )
            if not is_ours or sign * (trade.price - order.price) > 0:
                raise Forged(f"the trade {trade.id} does not keep to the order")
            left -= trade.amount
            yield trade
    if left:
        raise Forged("the order's trades do not add up to what it filled")
