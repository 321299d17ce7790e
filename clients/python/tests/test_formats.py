"""How a client finds out a group's format (V7)."""

import base64

from conftest import NewTrader
from liar import Liar
from test_refused_retry import hold_requests


async def test_asking_for_a_groups_format_shows_no_hidden_key(
    trader: NewTrader, liar: Liar
) -> None:
    client = await trader([liar.url], seal=True)
    held = hold_requests(liar)
    await client._formats.is_behind(0)
    (question,) = held
    assert client._owner not in base64.b64decode(question["request"])
