"""HTTP and WebSocket calls to one broker, with bounds on what its answers can cost."""

import asyncio
import json
import os
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass, field
from typing import Any, Protocol

import aiohttp

from .errors import BadRequest, Forged

MOST_BYTES = 32 << 20
# A JSON value of two bytes can take a hundred in memory.
_MOST_VALUES = 500_000
_HEADERS = {"Accept-Encoding": "identity", "Harbourline-Wire": "5"}
_CLOSE_WITHIN = 0.05
Query = Mapping[str, str | int]


@dataclass(frozen=True)
class Route:
    """How brokers are reached. `log` is told each call."""

    proxy: str | None = None
    socket_proxy: str | None = None
    tls: ssl.SSLContext | bool = True
    headers: Mapping[str, str] = field(default_factory=dict)
    log: Callable[..., object] | None = None


class BrokerError(Exception):
    """A broker's word that a call failed, which proves nothing."""

    def __init__(self, error: Any, may_be_blind: bool = False) -> None:
        """A broker that `may_be_blind` denies a request that is too new for it to decode (V7)."""
        super().__init__(f"{error!r:.200}")
        self.code = error.get("code") if isinstance(error, dict) else None
        self.may_be_blind = may_be_blind


BROKER_FAULTS = (BrokerError, Forged, aiohttp.ClientError, OSError)


@contextmanager
def _as_its_fault() -> Iterator[None]:
    """What a broker sends can make the HTTP library raise nearly anything."""
    try:
        yield
    except BROKER_FAULTS:
        raise
    except Exception as error:
        raise BrokerError(f"{type(error).__name__}: {error}") from error


async def _refuse_redirect(
    _session: object, _context: object, redirect: aiohttp.TraceRequestRedirectParams
) -> None:
    """No broker chooses where this machine connects. `ws_connect` has no option for that."""
    redirect.response.close()
    raise BrokerError("it answered with a redirect")


def parse_answer(text: bytes | bytearray, path: str = "") -> dict[str, Any]:
    if sum(map(text.count, (b",", b"[", b"{"))) > _MOST_VALUES:
        raise BrokerError("the answer has too many values")
    try:
        answer = json.loads(text)
    except (ValueError, RecursionError):
        raise BrokerError("the answer is not JSON") from None
    if not isinstance(answer, dict):
        raise BrokerError("the answer is not an object")
    if "error" in answer:
        needs_request = path.startswith("proofs/") or path.endswith(("/request", "/receipt"))
        raise BrokerError(answer["error"], needs_request and "format" not in answer)
    return answer


class PassMaker(Protocol):
    async def for_call(self, url: str, path: str, query: Query) -> str | None: ...

    def forget(self, url: str) -> None: ...


@dataclass
class _Pulse:
    """One broker's streams share this, since each ping counts against the address's rate."""

    frames: int = 0
    pinged_at_frame: int | None = None


class Transport:
    """The connections. Nothing that comes from here is verified yet."""

    def __init__(self) -> None:
        self._session: aiohttp.ClientSession | None = None
        self.route, self._is_closed = Route(), False
        # The assets for which each broker last said that orders wait for room.
        self.crowded: dict[str, list[str]] = {}
        self._pulses = defaultdict[str, _Pulse](_Pulse)
        self.passes: PassMaker | None = None
        self._home: tuple[int, asyncio.AbstractEventLoop] | None = None

    def is_home(self) -> bool:
        here = os.getpid(), asyncio.get_running_loop()
        self._home = self._home or here
        return self._home == here

    def check_home(self) -> None:
        """Another loop would wait for ever on our tasks, and a fork would share its stamps."""
        if not self.is_home():
            raise BadRequest("a client serves one process and one event loop, so make another")

    def check_open(self) -> None:
        if self._is_closed:
            raise BadRequest("the client is closed")

    @property
    def session(self) -> aiohttp.ClientSession:
        self.check_open()
        if self._session is None:
            connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=5)
            hooks = aiohttp.TraceConfig()
            hooks.on_request_redirect.append(_refuse_redirect)
            self._session = aiohttp.ClientSession(
                connector=connector, auto_decompress=False, trace_configs=[hooks]
            )
        return self._session

    def shut(self) -> None:
        """Nothing more is sent, though the connections have yet to be closed."""
        self._is_closed = True

    async def close(self) -> None:
        self.shut()
        if self._session is not None:
            await self._session.close()

    def _way(self, method: str, url: str, proxy: str | None) -> dict[str, Any]:
        if self.route.log:
            self.route.log(method, url)
        return {
            "proxy": proxy,
            "ssl": self.route.tls,
            "headers": {**self.route.headers, **_HEADERS},
        }

    async def call(self, url: str, query: Query, body: object = None) -> dict[str, Any]:
        method, text = "GET" if body is None else "POST", bytearray()
        way, (broker, _, path) = self._way(method, url, self.route.proxy), url.rpartition("/v1/")
        if self.passes and (shown := await self.passes.for_call(broker, path, query)):
            way["headers"]["Authorization"] = f"Harbourline {shown}"
        session = self.session
        with _as_its_fault():
            async with session.request(
                method, url, params=query, json=body, allow_redirects=False, **way
            ) as response:
                if response.ok:
                    said = response.headers.get("Harbourline-Crowded", "")
                    self.crowded[broker] = said.split(",")
                async for chunk in response.content.iter_any():
                    text += chunk
                    if max(len(text), response.content_length or 0) > MOST_BYTES:
                        raise BrokerError("the answer is too large")
        with self._minding_pass(broker):
            return parse_answer(text, path)

    @contextmanager
    def _minding_pass(self, broker: str) -> Iterator[None]:
        try:
            yield
        except BrokerError as error:
            if self.passes and error.code == "bad_pass":
                self.passes.forget(broker)
            raise

    @asynccontextmanager
    async def subscribe(self, url: str, topic: Query) -> AsyncIterator["Subscription"]:
        if self.passes and (shown := await self.passes.for_call(url, "stream", topic)):
            topic = {**topic, "pass": shown}
        way = self._way("GET", stream := url + "/v1/stream", self.route.socket_proxy)
        session, began = self.session, time.monotonic()
        with _as_its_fault():
            socket = await session.ws_connect(
                stream, max_msg_size=MOST_BYTES, autoping=False, **way
            )
        try:
            with _as_its_fault():
                await socket.send_json({"op": "subscribe", "id": "0", "records": False, **topic})
            with self._minding_pass(url):
                yield Subscription(socket, self._pulses[url], time.monotonic() - began)
        finally:
            # aiohttp starts its own timeout afresh with each message that comes instead.
            with suppress(TimeoutError):
                async with asyncio.timeout(_CLOSE_WITHIN):
                    await socket.close()


class Subscription:
    def __init__(
        self, socket: aiohttp.ClientWebSocketResponse, pulse: _Pulse, opened_in: float
    ) -> None:
        self._socket, self._opened_in, self._pulse = socket, opened_in, pulse

    async def until_silent(self, seconds: float) -> None:
        """Returns once the broker has sent nothing for so long, and then lets a ping wait too."""
        pulse = self._pulse
        while True:
            heard = pulse.frames
            await asyncio.sleep(seconds)
            if pulse.frames != heard:
                continue
            if pulse.pinged_at_frame != heard:
                pulse.pinged_at_frame = heard
                await self._socket.ping()
            await asyncio.sleep(max(seconds, self._opened_in))
            if pulse.frames == heard:
                return

    async def next_update(self) -> dict[str, Any]:
        while True:
            with _as_its_fault():
                message = await self._socket.receive()
                if message.type is aiohttp.WSMsgType.PING:
                    await self._socket.pong(message.data)
            self._pulse.frames += 1
            if message.type in (aiohttp.WSMsgType.PING, aiohttp.WSMsgType.PONG):
                await asyncio.sleep(0)
                continue
            if message.type is not aiohttp.WSMsgType.TEXT:
                raise BrokerError("the stream ended")
            answer = parse_answer(message.data.encode())
            if answer.get("type") == "update":
                return answer
            await asyncio.sleep(0)
