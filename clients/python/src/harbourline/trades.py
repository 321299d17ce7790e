"""An account's side of verified trades, with their ids and fees."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import replace

from . import records as r
from . import steps
from .errors import Forged
from .network import Asset, Network
from .results import Trade
from .steps import FillCertificate, FillId, Stage, Terms
from .wire import Id, Ref, Side

MOST_FEE_PPM = 50_000


def trade_ids(trades: Iterable[tuple[FillId, int]]) -> Iterator[str]:
    """The ids of trades that are given in order, each by its fill and market."""
    earlier = Counter[tuple[FillId, int]]()
    for fill, market in trades:
        yield f"{fill}-{market}-{earlier[fill, market]}"
        earlier[fill, market] += 1


def payment(network: Network, trade: steps.Trade, side: Side) -> tuple[Asset, int]:
    """What `side` gives in a trade, in atoms."""
    market, listed = network.markets[trade.market], network.markets[trade.market]
    if side is Side.BUY:
        return market.quote, trade.lots * trade.price * listed.tick
    return market.base, trade.lots * listed.lot


def fee_on(atoms: int, ppm: int) -> int:
    return atoms * ppm // 1_000_000


def own_trades(
    network: Network,
    account: bytes,
    terms: Terms,
    at: Ref,
    settled_at: int | None,
    certificate: FillCertificate | None,
    rates: Mapping[tuple[Id, int], int],
) -> Iterator[Trade]:
    """`rates` has the fees that are known, in parts per million, by order and paying group."""
    for trade in terms.trades:
        if trade.market not in network.markets:
            raise Forged("a fill names an unknown market")
    fill, place = str(terms.fill), str(at)
    for position, trade in terms.numbered():
        for party, side in trade.sides():
            if party.owner != account:
                continue
            market, (asset, paid) = network.markets[trade.market], payment(network, trade, side)
            rate, taker = rates.get((party.order, asset.group)), trade.taker
            yield Trade(
                f"{fill}-{trade.market}-{position}",
                fill,
                str(party.order),
                market.symbol,
                side,
                market.price.show(trade.price),
                market.size.show(trade.lots),
                market.cost.show(trade.price * trade.lots),
                None if rate is None else asset.amount.show(fee_on(paid, rate)),
                asset.symbol,
                "taker" if party is taker or party == taker else "maker",
                trade.time or (settled_at if at.group == market.base.group else None),
                place,
                certificate,
            )


def settled_trades(
    network: Network,
    account: r.Account,
    timestamp: int,
    records: Mapping[Ref, r.Record],
    certificates: Mapping[Ref, FillCertificate],
) -> tuple[Trade, ...]:
    """The trades in all of an account's `records` of one commit, which are in order."""
    owner, trades = account.account, list[Trade]()
    fills: list[tuple[Ref, Terms, dict[Id, int]]] = []
    for at, record in records.items():
        # A certified fill moves nothing. Its trades come again when their pair settles (F7).
        if isinstance(record, r.Filled) and record.stage is not Stage.CERTIFIED:
            fills.append((at, record.terms, {}))
        elif isinstance(record, r.FeePaid) and record.from_ == owner and fills:
            fills[-1][2][record.order] = record.amount
    for at, terms, fees in fills:
        rates = {
            (order, at.group): _rate(payments, fees.get(order, 0))
            for order, payments in _payments(network, owner, terms, at.group).items()
        }
        trades += own_trades(network, owner, terms, at, timestamp, certificates.get(at), rates)
    return tuple(replace(t, cursor=f"{account.sequence}-{n}") for n, t in enumerate(trades))


def _payments(network: Network, owner: bytes, terms: Terms, group: int) -> dict[Id, list[int]]:
    """What each of the owner's orders pays in `group`, trade by trade."""
    paid: dict[Id, list[int]] = {}
    for trade in terms.trades:
        for party, side in trade.sides():
            if party.owner == owner and trade.market in network.markets:
                asset, atoms = payment(network, trade, side)
                if asset.group == group:
                    paid.setdefault(party.order, []).append(atoms)
    return paid


def _rate(payments: list[int], fee: int) -> int:
    """A rate that gives this fee in all. Every such rate gives each trade the same share."""

    def total(ppm: int) -> int:
        return sum(fee_on(atoms, ppm) for atoms in payments)

    rate = bisect_left(range(MOST_FEE_PPM), fee, key=total) if fee else 0
    if total(rate) != fee:
        raise Forged("a fee does not fit its trades")
    return rate
