"""A lying broker: a proxy in front of an honest one."""

import base64
import json
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import compress
from typing import Any

import aiohttp
from aiohttp import web

from harbourline import wire
from harbourline.postcard import decode, encode

Json = dict[str, Any]
Lie = Callable[[Json], Json | None]
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class Liar:
    """Passes each call on, changed by `ask`, and sends back what `lie` makes of the answer."""

    def __init__(self, honest: str, session: aiohttp.ClientSession) -> None:
        self.honest, self.session, self.url = honest, session, ""
        self.lie: Lie = lambda answer: answer
        self.ask: dict[str, str] = {}
        self.seen: list[Json] = []
        self.lies_about_members = False
        # What it adds to every answer that it relays.
        self.headers: dict[str, str] = {}
        # Handlers that take over the paths that end in their key.
        self.instead: dict[str, Handler] = {}

    async def serve(self, request: web.Request) -> web.StreamResponse:
        if request.path == "/v1/handovers" and not self.lies_about_members:
            async with self.session.get(self.honest + request.path_qs) as response:
                return web.Response(body=await response.read())
        for ending, handler in self.instead.items():
            if request.path.endswith(ending):
                return await handler(request)
        return await (self.stream if request.path == "/v1/stream" else self.relay)(request)

    def prune(self, before: int, code: str = "not_found") -> None:
        """Serves no record older than a time, as when every member has pruned its history."""

        def keep_the_recent(answer: Json) -> Json:
            is_kept = [extract.header.time >= before for extract in extracts(answer)]
            if is_kept and not any(is_kept):
                return {"error": {"code": code}}
            return answer | {"evidence": [*compress(answer.get("evidence", []), is_kept)]}

        async def history(request: web.Request) -> web.Response:
            # A first page begins with a fresh read, which is no part of the history.
            answer = json.loads((await self.relay(request)).body)
            is_bare = len(answer.get("evidence", [])) == 1 and "height" not in request.query
            return web.json_response({"error": {"code": code}} if is_bare else answer)

        self.lie, self.instead["/history"] = keep_the_recent, history

    def tell(self, answer: Json) -> Json | None:
        self.seen.append(answer)
        return self.lie(answer)

    async def relay(self, request: web.Request) -> web.Response:
        url, query = self.honest + request.path, {**request.query, **self.ask}
        body = await request.read()
        headers = {name: text for name, text in request.headers.items() if name == "Authorization"}
        call = self.session.request(request.method, url, params=query, data=body, headers=headers)
        async with call as response:
            return web.json_response(self.tell(await response.json()), headers=self.headers)

    async def stream(self, request: web.Request) -> web.WebSocketResponse:
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        async with self.session.ws_connect(self.honest + request.path) as upstream:
            await upstream.send_str(await socket.receive_str())
            with suppress(ConnectionError):
                async for message in upstream:
                    if told := self.tell(message.json()):
                        await socket.send_json(told)
        return socket


def extracts(answer: Json) -> list[wire.Extract]:
    return [decode(wire.Extract, base64.b64decode(text)) for text in answer.get("evidence", [])]


def holding(extracts: list[wire.Extract]) -> Json:
    return {"evidence": [base64.b64encode(encode(extract)).decode() for extract in extracts]}
