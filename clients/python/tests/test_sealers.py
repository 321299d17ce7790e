"""A group's locks are read again after a handover."""

from typing import Any

from conftest import Dev, NewTrader


async def test_a_late_refusal_of_old_locks_does_not_end_an_order(
    dev: Dev, trader: NewTrader
) -> None:
    buyer, group = await trader(), dev.network.asset("EUR").group
    sealers, refusals = buyer._sender.sealers, [group]
    read_locks = sealers._read_locks

    async def read_as_another_copy_is_refused(*arguments: Any) -> None:
        await read_locks(*arguments)
        if refusals:
            sealers.forget(refusals.pop())

    sealers._read_locks = read_as_another_copy_is_refused
    order = await buyer.create_order("BTC/EUR", "limit", "buy", 1, 10, time_in_force="IOC")
    assert (order.filled, refusals) == (0, [])
