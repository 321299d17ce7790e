"""As much of a FIX initiator as it takes to time a request."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing


class Session:
    def __init__(
        self, name: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._name, self._reader, self._writer = name, reader, writer
        self._sequences = itertools.count(1)

    async def ask(self, request: str, wanted: str) -> dict[str, str]:
        """Sends fields that start with the MsgType, and gives the next message with `wanted`."""
        now, (kind, rest) = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime()), request.split("|", 1)
        body = f"{kind}|49={self._name}|56=HARBOURLINE|34={next(self._sequences)}|52={now}|"
        body += rest.replace("NOW", now) + "|"
        message = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\1").encode()
        self._writer.write(message + b"10=%03d\1" % (sum(message) % 256))
        async with asyncio.timeout(30):
            while True:
                fields = (await self._reader.readuntil(b"\x0110=")).decode().split("\1")
                await self._reader.readexactly(4)
                assert not {"35=3", "35=9", "35=j", "35=Y", "150=8"} & set(fields), fields
                if set(wanted.split("|")) <= set(fields):
                    return dict(field.split("=", 1) for field in fields)


@asynccontextmanager
async def logged_on(address: str, name: str) -> AsyncIterator[Session]:
    host, port = address.strip().split(":")
    reader, writer = await asyncio.open_connection(host, port, limit=1 << 24)
    with closing(writer):
        session = Session(name, reader, writer)
        await session.ask("35=A|98=0|108=600|141=Y", "35=A")
        yield session
