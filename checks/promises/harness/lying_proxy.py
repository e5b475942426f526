"""A gRPC port that passes each request on to a validator's, and bends the answers."""

import asyncio
import logging
import random
import threading
from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial

from grpclib.client import Channel
from grpclib.const import Cardinality, Handler
from grpclib.encoding.base import CodecBase
from grpclib.server import Server

from promises.wire import field, fields

METHODS = ["Submit", "GetHead", "Read", "GetReceipt", "GetStatus", "GetOverview"]
METHODS += ["Carry", "GetChain", "GetBatch"]
STREAM = Cardinality.STREAM_STREAM
# How often each is chosen. "replay" gives the true answer to an earlier request of the same kind.
WAYS = {"truth": 10, "bend": 8, "replay": 2, "garbage": 1, "silence": 0.3}
# Longer than any client waits.
SILENCE_SECONDS = 120


class LyingProxy:
    def __init__(self, port: int, real_port: int, seed: str, is_honest: bool, ways=WAYS):
        self.port, self.real_port, self.is_honest = port, real_port, is_honest
        self.ways = ways
        self.dice, self.told, self.earlier = random.Random(seed), Counter(), defaultdict(list)
        # Clients hang up on a liar all the time, which is not worth a message.
        for name in "asyncio", "grpclib":
            logging.getLogger(name).setLevel(logging.CRITICAL)
        self.is_serving = threading.Event()
        threading.Thread(target=asyncio.run, args=[self._serve()], daemon=True).start()
        self.is_serving.wait()

    def has_told_every_lie(self) -> bool:
        """Silence is too rare to count on."""
        ways = self.ways.keys() - {"silence"}
        return all(self.told[way] for way in ways)

    async def _falsify(self, kind: str, answer: bytes) -> bytes:
        [way] = (
            ["truth"] if self.is_honest else self.dice.choices(list(self.ways), self.ways.values())
        )
        self.told[way] += 1
        self.earlier[kind] = [*self.earlier[kind][-50:], answer]
        if way == "bend":
            return bend_message(answer, self.dice)
        if way == "replay":
            return self.dice.choice(self.earlier[kind])
        if way == "garbage":
            return self.dice.randbytes(200)
        if way == "silence":
            await asyncio.sleep(SILENCE_SECONDS)
        return answer

    async def _serve(self):
        server = Server([self], codec=_RawCodec())
        await server.start("127.0.0.1", self.port)
        self.is_serving.set()
        await server.wait_closed()

    def __mapping__(self):
        """What grpclib asks of a service."""
        paths = [f"/tidelog.v1.Tidelog/{method}" for method in METHODS]
        return {it: Handler(partial(self._relay, it), STREAM, bytes, bytes) for it in paths}

    async def _relay(self, path: str, client):
        async with (
            Channel("127.0.0.1", self.real_port, codec=_RawCodec()) as channel,
            channel.request(path, STREAM, bytes, bytes) as real,
        ):

            async def pass_requests():
                async for request in client:
                    await real.send_message(request)
                await real.end()

            await real.send_request()
            passing = asyncio.create_task(pass_requests())
            async for answer in real:
                await client.send_message(await self._falsify(path, answer))
            await passing


class _RawCodec(CodecBase):
    __content_subtype__ = "proto"

    def encode(self, message, _):
        return message

    def decode(self, message, _):
        return message


def _rearrange(items: list, dice) -> list:
    """Drops, repeats or moves one item, or drops all from it on."""
    at = dice.randrange(len(items))
    before, item, after = items[:at], items[at], items[at + 1 :]
    return dice.choice(
        [before + after, [*before, item, item, *after], [item, *before, *after], before]
    )


def _bend_number(number: int, dice) -> int:
    return dice.choice([number + 1, max(0, number - 1), 0, 2**32 - 1, 2**64 - 1])


def bend_message(message: bytes, dice) -> bytes:
    """Changes one thing, at a random depth. What is no message is taken for plain bytes."""
    parts = None
    with suppress(IndexError, ValueError):
        if b"".join(field(*it) for it in fields(message)) == message:
            parts = fields(message)
    if not parts:
        at = dice.randrange(len(message) or 1)
        return message[:at] + dice.randbytes(1) + message[at + 1 :]
    if dice.random() < 0.25:
        parts = _rearrange(parts, dice)
    else:
        tag, value = parts[at := dice.randrange(len(parts))]
        bend = _bend_number if isinstance(value, int) else bend_message
        parts[at] = tag, bend(value, dice)
    return b"".join(field(*it) for it in parts)
