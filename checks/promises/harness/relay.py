"""`relay PORT TARGET COUNT` passes connections on, from COUNT ports to as many others.

It is a gateway's link to the validators. While it is paused, that link is silent, and all that was
sent meanwhile arrives late.
"""

import asyncio
import sys
from contextlib import closing, suppress
from functools import partial


async def pipe(source, sink):
    with closing(sink):
        while data := await source.read(65536):
            sink.write(data)
            await sink.drain()


async def _connect(target: int, source, sink):
    with closing(sink), suppress(OSError):
        far_source, far_sink = await asyncio.open_connection("127.0.0.1", target)
        await asyncio.gather(pipe(source, far_sink), pipe(far_source, sink))


async def main(port: int, target: int, count: int):
    for at in range(count):
        await asyncio.start_server(partial(_connect, target + at), "127.0.0.1", port + at)
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
