"""Balances in several assets, which their groups read at slightly different moments."""

from collections.abc import Sequence
from dataclasses import replace

from . import records as r
from . import views
from .brokers import Brokers
from .network import Asset
from .reading import Read
from .results import Balance
from .transport import BrokerError

_MOST_ROUNDS = 4
Round = tuple[list[Balance], list[int]]


async def read_balances(
    brokers: Brokers, owner: bytes, assets: Sequence[Asset]
) -> dict[str, Balance]:
    """Reads until no fill shows by halves: the tallies cancel out, or add up as before (S4)."""
    whole = {0}
    for _ in range(_MOST_ROUNDS):
        balances, tallies = await _round(brokers, owner, assets)
        if any(balance.in_doubt for balance in balances):
            break
        if (total := sum(tallies) % 2**64) in whole:
            return {balance.asset: balance for balance in balances}
        whole.add(total)
    return {balance.asset: replace(balance, consistent=False) for balance in balances}


async def _round(brokers: Brokers, owner: bytes, assets: Sequence[Asset]) -> Round:
    def holding(read: Read, group: int) -> r.Tallied:
        if len(assets) > 1:
            return read.reading(group, r.HoldingsQuery((owner,)), r.Holdings).holdings[0]
        return r.Tallied(read.reading(group, r.BalancesQuery((owner,)), r.Balances).holdings[0], 0)

    def use(read: Read) -> Round:
        held = {asset: holding(read, asset.group) for asset in assets}
        balances = [
            views.balance(asset, each.balance, read.times[asset.group], read.in_doubt[asset.group])
            for asset, each in held.items()
        ]
        return balances, [each.tally for each in held.values()]

    query = {"accounts": owner.hex(), "assets": ",".join(asset.symbol for asset in assets)}
    return await brokers.read("/v1/balances", query, use)


async def read_time(brokers: Brokers, owner: bytes | None, asset: Asset) -> None:
    """Learns a group's time and height, by `owner`'s balance or else by a public read.

    A key whose grant has expired reads no balance, and may still cancel (O7).
    """

    async def attempt(url: str) -> object:
        if owner:
            try:
                query = {"accounts": owner.hex(), "assets": asset.symbol}
                read = await brokers.ask(url + "/v1/balances", query)
                return read.reading(asset.group, r.BalancesQuery((owner,)), r.Balances)
            except BrokerError as error:
                if error.code != "private":
                    raise
        read = await brokers.ask(url + "/v1/locks", {"asset": asset.symbol})
        return read.reading(asset.group, r.LocksQuery(), r.LocksReading)

    await brokers.race(attempt, kind=("balances" if owner else "locks",))
