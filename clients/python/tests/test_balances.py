"""Whether balances from several groups show a fill by halves (S4)."""

from decimal import Decimal as D
from typing import Any

import pytest

from harbourline import Balance, balances


@pytest.mark.parametrize(
    ("rounds", "is_whole"),
    [
        ([[7, 0], [7, 2**64 - 7]], True),
        ([[7, 0], [7, 0]], True),
        ([[5, 0], [9, 1], [12, 2**64 - 7]], True),
        ([[1, 0], [2, 0], [3, 0], [4, 0]], False),
    ],
)
async def test_balances_are_whole_if_their_tallies_cancel_out_or_add_up_as_before(
    monkeypatch: pytest.MonkeyPatch, rounds: list[list[int]], is_whole: bool
) -> None:
    async def read(*_: Any) -> balances.Round:
        return [Balance("BTC", D(1), D(0), D(1), 1, 1)], unread.pop(0)

    unread = [*rounds]
    monkeypatch.setattr(balances, "_round", read)
    held = await balances.read_balances(None, b"", [])
    assert (held["BTC"].consistent, unread) == (is_whole, [])
