"""`relay PORT TARGET COUNT [SEED]` passes connections on, from COUNT ports to as many others.

It is a gateway's link to the validators. While it is paused, that link is silent, and all that was
sent meanwhile arrives late. With a seed, the way to each validator also stalls by itself, again and
again. A gateway's batches then overtake each other, so blocks park them and the gateway hedges.
"""

import asyncio
import random
import sys
from contextlib import closing, suppress
from functools import partial

# In seconds. The stalls are on both sides of the times after which a gateway hedges (rule X23).
MEAN_GAP, STALLS = 0.5, [0.1, 0.2, 0.3, 0.45, 0.45, 0.8, 2]


async def pipe(source, sink, is_open: asyncio.Event | None = None):
    with closing(sink):
        while data := await source.read(65536):
            if is_open:
                await is_open.wait()
            sink.write(data)
            await sink.drain()


async def _connect(target: int, is_open: asyncio.Event, source, sink):
    with closing(sink), suppress(OSError):
        far_source, far_sink = await asyncio.open_connection("127.0.0.1", target)
        await asyncio.gather(pipe(source, far_sink, is_open), pipe(far_source, sink))


async def _stall_often(is_open: asyncio.Event, dice: random.Random):
    while True:
        await asyncio.sleep(dice.expovariate(1 / MEAN_GAP))
        is_open.clear()
        await asyncio.sleep(dice.choice(STALLS))
        is_open.set()


async def main(port: int, target: int, count: int, seed: int | None = None):
    ways = [asyncio.Event() for _ in range(count)]
    for at, is_open in enumerate(ways):
        is_open.set()
        await asyncio.start_server(partial(_connect, target + at, is_open), "127.0.0.1", port + at)
    if seed is not None:
        dice = random.Random(seed)
        await asyncio.gather(*(_stall_often(it, dice) for it in ways))
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
