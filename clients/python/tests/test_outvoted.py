"""One honest broker is enough, even if it is slow and the others agree."""

import asyncio
from contextlib import AsyncExitStack

from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from conftest import Dev, NewTrader
from liar import Liar


async def test_two_liars_do_not_outvote_a_slow_honest_broker(
    dev: Dev, trader: NewTrader, liar: Liar
) -> None:
    async def deny(_: web.Request) -> web.Response:
        return web.json_response({"error": {"code": "private"}}, status=403)

    async def slow(request: web.Request) -> web.Response:
        await asyncio.sleep(3)
        return await liar.relay(request)

    async with AsyncExitStack() as stack:
        deniers = [Liar(dev.urls[peer], liar.session) for peer in (0, 8)]
        for denier in deniers:
            app = web.Application()
            app.add_routes([web.route("*", "/{_:.*}", denier.serve)])
            denier.url = str((await stack.enter_async_context(Server(app))).make_url(""))
        client = await trader([each.url for each in (*deniers, liar)], patience=0.2)
        await client.fetch_balance(["EUR"])
        for denier in deniers:
            denier.instead["/balances"] = deny
        liar.instead["/balances"] = slow
        assert (await client.fetch_balance(["EUR"]))["EUR"].total == 100_000
