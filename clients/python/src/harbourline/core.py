"""Carries calls to the Rust client, and its frames to brokers. That does all of the protocol.

`crates/calls/src/session.rs` lists the messages, and `calls.pyi` has each call's types.
"""

from __future__ import annotations

import asyncio
import itertools
import json
import logging
import os
import re
import ssl
import sys
import threading
import weakref
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from http import HTTPStatus
from socket import AF_INET, SOCK_STREAM, AddressFamily, getaddrinfo
from typing import TYPE_CHECKING, Any, cast

import aiohttp
from aiohttp.abc import ResolveResult

from . import _native
from .clock import Instant
from .errors import BadRequest, from_core

if TYPE_CHECKING:
    from .calls import Calls
    from .keys import Key
    from .network import Network

log = logging.getLogger("harbourline")
Json = dict[str, Any]
_encode = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":")).encode
_CLOSED = {"code": "closed", "message": "the client has been closed", "mightRun": False}
# These go on though their caller has given up.
_PROTECTIVE = "cancel", "reduce", "revoke", "withdrawPasses"
_SECONDS_TO_CLOSE = 5


@dataclass(frozen=True)
class Route:
    """How brokers are reached. `log` is told each frame."""

    proxy: str | None = None
    tls: ssl.SSLContext | bool = True
    headers: Mapping[str, str] = field(default_factory=dict)
    log: Callable[..., object] | None = None


def ask_offline(genesis: str, roster: os.PathLike[str] | None, name: str, params: Json) -> Any:
    """A call that asks nobody, and so needs no event loop."""
    native = _native.Core(genesis, [], roster, None)
    try:
        native.send(_encode({"call": {"id": 1, "name": name, "params": params}}))
        while True:
            messages, _, has_ended = native.receive()
            for reply in json.loads(messages):
                if "id" in reply:
                    return _result(reply)
            if has_ended:
                raise from_core(_CLOSED)
    finally:
        native.close()


def _result(reply: Json) -> Any:
    if "error" in reply:
        raise from_core(reply["error"])
    return reply.get("result")


def _relay(native: _native.Core, loop: asyncio.AbstractEventLoop, hear: Callable[[], Any]) -> None:
    """Runs on a thread of its own, and hands over all that has come at once."""
    has_ended = False
    while not has_ended:
        *news, has_ended = native.receive()
        try:
            loop.call_soon_threadsafe(partial(hear(), *news, has_ended))
        except (RuntimeError, TypeError):
            return native.close()


def _start_thread(work: Callable[..., None], arguments: tuple[Any, ...]) -> None:
    """gevent's threads take turns on one, which a wait in the core would hold for good."""
    if monkey := sys.modules.get("gevent.monkey"):
        monkey.get_original("_thread", "start_new_thread")(work, arguments)
    else:
        threading.Thread(target=work, args=arguments, name="harbourline", daemon=True).start()


async def _refuse_redirect(_: object, __: object, redirect: Any) -> None:
    redirect.response.close()
    raise aiohttp.ClientError("it answered with a redirect")


def _cause(error: Exception) -> str:
    """The text of some errors has a URL, which may hold a password."""
    if isinstance(error, aiohttp.ClientResponseError):
        who = "its proxy" if isinstance(error, aiohttp.ClientHttpProxyError) else "it"
        return f"{who} answered the request for a WebSocket with HTTP {error.status}"
    return "that is no valid URL" if isinstance(error, aiohttp.InvalidURL) else str(error)


class _Resolver(aiohttp.ThreadedResolver):
    async def resolve(
        self, host: str, port: int = 0, family: AddressFamily = AF_INET
    ) -> list[ResolveResult]:
        try:
            return await super().resolve(host, port, family)
        except RuntimeError:
            # Once the main thread has ended, Python's executors take no more work.
            return [
                ResolveResult(
                    hostname=host, host=str(at[0]), port=port, family=kind, proto=proto, flags=0
                )
                for kind, _, proto, _, at in getaddrinfo(host, port, family, SOCK_STREAM)
            ]


class Core:
    """It starts with its first call, and then belongs to that process and event loop."""

    def __init__(self, network: Network, urls: Sequence[str], key: Key | None) -> None:
        if isinstance(urls, str) or not urls:
            raise BadRequest("brokers must be a list of one or more URLs")
        for url in urls:
            if not str(url).strip().lower().startswith(("http://", "https://")):
                raise BadRequest(f"a broker's URL starts with https:// or http://, not {url!r:.80}")
        self.urls, self._network, self._key, self._route = tuple(urls), network, key, Route()
        self._native: _native.Core | None = None
        self._ids, self._is_closed = itertools.count(1), False
        self._waiting: dict[int, asyncio.Future[Json]] = {}
        self._streams: set[int] = set()
        self._steps: dict[int, asyncio.Queue[Json]] = {}
        self._sockets: dict[int, tuple[asyncio.Queue[bytes], asyncio.Task[None]]] = {}
        self._session: aiohttp.ClientSession | None = None

    def calls(self, manner: Callable[[], Json]) -> Calls:
        """The calls as methods. `manner` gives what goes with each, such as its key."""
        return cast("Calls", _Methods(self, manner))

    def reroute(self, route: Route) -> None:
        if replace(route, log=None) != replace(self._route, log=None):
            for _, task in self._sockets.values():
                task.cancel()
        self._route = route

    def now(self) -> Instant:
        """A stream that is dated to this has nothing that the client has already seen."""
        native = self._native
        heights = native.heights() if native and self._home[0] == os.getpid() else ()
        return Instant.now()._replace(heights=heights)

    def _started(self) -> _native.Core:
        home = os.getpid(), asyncio.get_running_loop()
        if self._is_closed:
            raise BadRequest("the client is closed")
        if self._native is None:
            key, urls = self._key._key if self._key else None, [*dict.fromkeys(self.urls)]
            native = _native.Core(self._network._text, urls, self._network.roster_file, key)
            self._native, self._home = native, home
            weakref.finalize(self, native.close).atexit = False
            work = native, home[1], weakref.WeakMethod(self._hear)
            _start_thread(_relay, work)
        elif self._home != home:
            raise BadRequest("a client serves one process and one event loop, so make another")
        return self._native

    def _ask(self, id: int, message: Json) -> asyncio.Future[Json]:
        native = self._started()
        try:
            native.send(_encode(message))
        except (TypeError, ValueError) as error:
            raise BadRequest(f"an argument cannot be sent: {error}") from None
        reply = self._waiting[id] = self._home[1].create_future()
        return reply

    def _stop(self, id: int) -> None:
        if self._native:
            self._native.send(f'{{"stop":{id}}}')

    async def call(self, name: str, manner: Callable[[], Json], params: Json) -> Any:
        id = next(self._ids)
        reply = self._ask(id, {"call": {"id": id, "name": name, "params": params, **manner()}})
        try:
            return _result(await reply)
        except asyncio.CancelledError:
            if not name.startswith(_PROTECTIVE):
                self._stop(id)
            raise

    async def stream(
        self, name: str, manner: Callable[[], Json], params: Json
    ) -> AsyncGenerator[Any, None]:
        id = next(self._ids)
        reply = self._ask(id, {"call": {"id": id, "name": name, "params": params, **manner()}})
        try:
            _result(await reply)
            self._streams.add(id)
            while "done" not in (item := await self._ask(id, {"next": id})):
                yield _result(item)
        finally:
            self._streams.discard(id)
            self._waiting.pop(id, None)
            self._stop(id)

    def start(
        self, name: str, manner: Callable[[], Json], params: Json
    ) -> AsyncGenerator[Any, None]:
        """A stream that signs. Like a call, it is sent at once, and only the core ends it."""

        async def read() -> AsyncGenerator[Any, None]:
            while "done" not in (step := await steps.get()):
                yield _result(step)

        id, steps = next(self._ids), asyncio.Queue[Json]()
        end = self._ask(id, {"call": {"id": id, "name": name, "params": params, **manner()}})
        self._steps[id] = steps
        end.add_done_callback(lambda _: self._steps.pop(id).put_nowait(end.result()))
        return read()

    def _hear(self, messages: str, work: list[tuple[int, Any]], has_ended: bool) -> None:
        for socket, what in work:
            if isinstance(what, str) and not self._is_closed:
                frames = asyncio.Queue[bytes]()
                task = asyncio.create_task(self._converse(socket, what, frames))
                task.add_done_callback(partial(self._forget, socket))
                self._sockets[socket] = frames, task
            elif (opened := self._sockets.get(socket)) and what is None:
                opened[1].cancel()
            elif opened:
                opened[0].put_nowait(what)
        for message in json.loads(messages):
            if "network" in message:
                self._network._learn(message["network"])
            elif "warning" in message:
                log.warning("%s", message["warning"])
            elif "result" in message and (steps := self._steps.get(message["id"])) and self._native:
                if message["result"] is not None:
                    steps.put_nowait(message)
                self._native.send(f'{{"next":{message["id"]}}}')
            elif (reply := self._waiting.pop(message.get("id"), None)) and not reply.done():
                reply.set_result(message)
        if has_ended:
            self._is_closed = True
            self._end([*self._waiting], _CLOSED | {"mightRun": True})

    def _end(self, ids: Sequence[int], failure: Json) -> None:
        for id in ids:
            if (reply := self._waiting.pop(id, None)) and not reply.done():
                reply.set_result({"error": failure})

    def _forget(self, socket: int, _: object) -> None:
        del self._sockets[socket]
        if self._native:
            self._native.deliver(socket, None)

    async def _converse(self, socket: int, url: str, frames: asyncio.Queue[bytes]) -> None:
        async def send(link: aiohttp.ClientWebSocketResponse[Any]) -> None:
            with suppress(OSError, aiohttp.ClientError):
                while True:
                    frame = await frames.get()
                    if self._route.log:
                        self._route.log("SEND", url, _native.from_bytes("client", frame))
                    await link.send_bytes(frame)

        if self._session is None:
            (hooks := aiohttp.TraceConfig()).on_request_redirect.append(_refuse_redirect)
            connector = aiohttp.TCPConnector(limit=0, resolver=_Resolver())
            self._session = aiohttp.ClientSession(connector=connector, trace_configs=[hooks])
        route, native, sending = self._route, self._started(), None
        try:
            link = await self._session.ws_connect(
                url,
                proxy=route.proxy,
                ssl=route.tls,
                headers=route.headers,
                max_msg_size=_native.LARGEST_FRAME,
                timeout=aiohttp.ClientWSTimeout(ws_close=0.05),
            )
            async with link:
                native.connect(socket, None)
                sending = asyncio.create_task(send(link))
                while (message := await link.receive()).type is aiohttp.WSMsgType.BINARY:
                    native.deliver(socket, message.data)
                log.info("the broker %s has ended its session: %s", url, message.data)
                native.note_failure(url, f"it ended the session: {message.extra or message.data}")
        except (OSError, ValueError, aiohttp.ClientError) as error:
            log.info("the broker %s has failed: %s", url, error)
            native.note_failure(url, _cause(error))
            if getattr(error, "status", None) == HTTPStatus.NOT_FOUND and not route.proxy:
                await self._connect_to_format_6(socket, url, self._session)
        finally:
            if sending:
                sending.cancel()

    async def _connect_to_format_6(
        self, socket: int, url: str, http: aiohttp.ClientSession
    ) -> None:
        """Such a broker has no WebSocket, so it is dialled at its member's own address."""
        about, route = f"http{url[2:].removesuffix('session')}network", self._route
        with suppress(OSError, ValueError, aiohttp.ClientError):
            async with http.get(about, ssl=route.tls, headers=route.headers) as answer:
                start = b""
                while len(start) < _native.LARGEST_FRAME and (
                    more := await answer.content.readany()
                ):
                    start += more
            if found := re.search(rb'"broker": ?(\d{1,4})\b', start):
                self._started().connect(socket, int(found[1]))

    async def close_when_idle(self) -> None:
        with suppress(asyncio.CancelledError):
            while calls := [it for id, it in self._waiting.items() if id not in self._streams]:
                await asyncio.wait(calls)
                self._waiting = {id: it for id, it in self._waiting.items() if not it.done()}
        await self.close()

    async def close(self) -> None:
        """Once nothing more can leave, the core says of each call whether it had been signed."""
        was_open, self._is_closed = self._native and not self._is_closed, True
        if self._native is None or self._home[0] != os.getpid():
            return
        tasks = [task for _, task in self._sockets.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self._end([*self._streams], _CLOSED)
        for id in self._waiting:
            self._stop(id)
        if was_open and self._waiting:
            await asyncio.wait(self._waiting.values(), timeout=_SECONDS_TO_CLOSE)
        self._native.close()
        if self._session:
            await self._session.close()


class _Methods:
    def __init__(self, core: Core, manner: Callable[[], Json]) -> None:
        self._core, self._manner = core, manner

    def __getattr__(self, name: str) -> Callable[[Json], Any]:
        core = self._core
        kinds: dict[str, Callable[..., Any]] = {"watch": core.stream, "start": core.start}
        method = partial(kinds.get(name[:5], core.call), name, self._manner)
        setattr(self, name, method)
        return method
