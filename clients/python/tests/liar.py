"""A lying broker: a proxy of sessions, in front of an honest one.

Messages are the JSON of `ClientMessage` and `BrokerMessage`, from crates/types.
"""

import asyncio
import json
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from typing import Any

import aiohttp
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from harbourline._native import from_bytes, split, to_bytes

Json = Any
Lie = Callable[[Json], Json | None]
Socket = web.WebSocketResponse | aiohttp.ClientWebSocketResponse
_READINGS = "Reading", "Provisional"


def parts(value: Json) -> tuple[str, Json]:
    """A variant's name and content."""
    return (value, None) if isinstance(value, str) else next(iter(value.items()))


async def _tell(socket: Socket, message: Json) -> None:
    with suppress(ConnectionError):
        await socket.send_bytes(to_bytes("broker", json.dumps([message])))


class Call:
    """A client's message. Its `kind` is "request", or the name of a query, selection or message."""

    def __init__(self, frame: bytes, ids: Json, client: Socket, honest: Socket) -> None:
        self.frame, self.ids, self._client, self._honest = frame, ids, client, honest
        (self.message,) = json.loads(from_bytes("client", frame))
        self.form, body = parts(self.message)
        self.kind, self.body, self.group = self.form, body, None
        if self.form in ("Submit", "Claim", "Sealed"):
            self.kind = "request"
        elif self.form in ("Read", "ReadAs"):
            self.body = body.get("read", body)
            self.kind, self.group = parts(self.body["query"])[0], self.body["id"]["group"]
        elif self.form in ("Fetch", "FetchAs"):
            self.kind, self.group = parts(body["fetch"]["select"])[0], body["fetch"]["group"]

    async def relay(self) -> None:
        """Its `message` may have been changed, unless that holds a request."""
        is_same = [self.message] == json.loads(from_bytes("client", self.frame))
        with suppress(ConnectionError):
            frame = self.frame if is_same else to_bytes("client", json.dumps([self.message]))
            await self._honest.send_bytes(frame)

    async def reply(self, message: Json) -> None:
        await _tell(self._client, message)

    async def deny(self, why: str) -> None:
        """`why` is a reason, or for a fetch also "pruned" or "away"."""
        if self.ids or "token" not in self.body:
            ids = self.ids or [self.body["id"]]
            return await self.reply({"Rejected": {"ids": ids, "reason": why}})
        token = {"token": self.body["token"]}
        if self.form == "WantRoom":
            return await self.reply({"Room": token | {"refusal": why}})
        known = {"pruned": {"Fetched": token | {"extracts": []}}, "away": {"Away": token}}
        return await self.reply(known.get(why, {"Denied": token | {"reason": why}}))


Handler = Callable[[Call], Awaitable[object]]


async def silence(_: Call) -> None:
    pass


def denying(why: str, group: int | None = None) -> Handler:
    return lambda call: call.deny(why) if group in (None, call.group) else call.relay()


def after(seconds: float) -> Handler:
    async def late(call: Call) -> None:
        await asyncio.sleep(seconds)
        await call.relay()

    return late


def honest(message: Json) -> Json:
    return message


class Liar:
    """Passes on each call that no handler takes, and tells what `lie` makes of each message."""

    def __init__(self, honest_url: str, session: aiohttp.ClientSession) -> None:
        self.honest, self.session, self.url = honest_url, session, ""
        self.lie: Lie = honest
        self.is_down = False
        self.instead: dict[str, Handler] = {}
        self.asked, self.seen = list[Call](), list[Json]()
        self.tasks = list[asyncio.Future[Any]]()
        self.handshakes, self._held = list[web.Request](), list[Json]()

    async def serve(self, request: web.Request) -> web.StreamResponse:
        async def tell() -> None:
            await client.send_bytes(await upstream.receive_bytes())
            async for frame in upstream:
                for message in json.loads(from_bytes("broker", frame.data)):
                    self.seen.append(message)
                    if (told := self.lie(message)) is not None:
                        await _tell(client, told)
            await client.close()

        if self.is_down:
            raise web.HTTPBadGateway
        self.handshakes.append(request)
        await (client := web.WebSocketResponse(max_msg_size=0)).prepare(request)
        async with self.session.ws_connect(self.honest + request.path, max_msg_size=0) as upstream:
            tasks = [asyncio.create_task(tell())]
            try:
                async for frame in client:
                    for part, ids in split(frame.data):
                        self.asked.append(call := Call(part, json.loads(ids), client, upstream))
                        if call.message not in self._held:
                            handler = self.instead.get(call.kind, Call.relay)
                            tasks.append(asyncio.ensure_future(handler(call)))
            finally:
                for task in tasks:
                    task.cancel()
                self.tasks += tasks
        return client

    def go_down(self) -> None:
        """Ends its sessions, and takes no others while `is_down`."""
        self.is_down = True
        for request in self.handshakes:
            if request.transport:
                request.transport.abort()

    def calls(self, kind: str) -> list[Call]:
        return [call for call in self.asked if call.kind == kind]

    async def until_asked(self, kind: str, count: int = 1) -> None:
        async with asyncio.timeout(60):
            while len(self.calls(kind)) < count:  # noqa: ASYNC110
                await asyncio.sleep(0.01)

    def heal(self) -> None:
        """Only the copies of requests that it holds are still kept back."""
        self.lie, self.instead = honest, {}

    def restart(self) -> None:
        """Heals it, and ends its sessions. In one whose Welcome it dropped, a client waits 8 s."""
        self.heal()
        self.go_down()
        self.is_down = False

    def keep(self, call: Call) -> None:
        """Passes on no copy of it, until `deliver`."""
        self._held.append(call.message)

    def hold_requests(self) -> list[Call]:
        async def hold(call: Call) -> None:
            self.keep(call)
            held.append(call)

        held, self.instead["request"] = list[Call](), hold
        return held

    async def deliver(self, call: Call) -> None:
        """Sends a request at last, and waits for its first result."""
        if call.message in self._held:
            self._held.remove(call.message)
        async with self.session.ws_connect(self.honest + "/v1/session") as socket:
            await socket.receive_bytes()
            await socket.send_bytes(call.frame)
            async with asyncio.timeout(60):
                async for frame in socket:
                    told = json.loads(from_bytes("broker", frame.data))
                    if any(parts(it)[0] in ("Extracts", "Rejected") for it in told):
                        return

    def lose_answers(self) -> None:
        """The state can be read and requests run, but nothing is said once one has come."""

        async def last_words(call: Call) -> None:
            self.lie = lambda _: None
            await call.relay()

        reads = keeping(lambda it: any(parts(each)[0] in _READINGS for each in records(it)))
        self.lie = lambda message: reads(message) if "Extracts" in message else message
        self.instead |= {"Fate": silence, "request": last_words}

    def prune(self, before: int, why: str = "pruned", group: int | None = None) -> None:
        """Serves no record older than a time, as when every member has pruned its history."""

        def is_kept(extract: Json) -> bool:
            return header(extract)["time"] >= before or group not in (
                None,
                header(extract)["group"],
            )

        def lie(message: Json) -> Json:
            kind, body = parts(told := keeping(is_kept)(message))
            if kind == "Fetched" and not body["extracts"] and why == "away":
                return {"Away": {"token": body["token"]}}
            return told

        self.lie = lie


@asynccontextmanager
async def lying(honest_url: str) -> AsyncIterator[Liar]:
    async with aiohttp.ClientSession() as session:
        proxy, app = Liar(honest_url, session), web.Application()
        app.add_routes([web.get("/{_:.*}", proxy.serve)])
        async with Server(app, shutdown_timeout=0.1) as server:
            proxy.url = str(server.make_url(""))
            yield proxy
            # Else the server waits for its clients to leave.
            proxy.go_down()
    # A lie that has failed tests nothing.
    for fault in await asyncio.gather(*proxy.tasks, return_exceptions=True):
        if isinstance(fault, Exception):
            raise fault


def header(extract: Json) -> Json:
    return extract["header"]["header"]


def records(extract: Json) -> list[Json]:
    return [json.loads(from_bytes("record", bytes(data))) for _, data in extract["records"]]


def changing(change: Callable[[list[Json]], list[Json]]) -> Lie:
    """A lie that changes the extracts of each message."""

    def lie(message: Json) -> Json:
        match parts(message):
            case "Extracts", extracts:
                return {"Extracts": change(extracts)}
            case "Fetched", body:
                return {"Fetched": body | {"extracts": change(body["extracts"])}}
        return message

    return lie


def keeping(is_kept: Callable[[Json], bool]) -> Lie:
    return changing(lambda extracts: [*filter(is_kept, extracts)])


def rewriting(change: Callable[[Json], Json]) -> Lie:
    """A lie that changes each record, and leaves its proof."""

    def rewritten(extract: Json) -> Json:
        new = ([*to_bytes("record", json.dumps(change(it)))] for it in records(extract))
        indices = (index for index, _ in extract["records"])
        return extract | {"records": [*zip(indices, new, strict=True)]}

    return changing(lambda extracts: [*map(rewritten, extracts)])
