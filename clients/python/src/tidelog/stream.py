"""Submitting over gRPC, with many transactions under way.

Three threads take part. The *feeder* draws from the caller's iterable, which may block. The *driver*
runs an event loop that owns the outbox and the connection, and verifies the answers. The caller's
own thread puts the results in order. `Backlog` bounds all that lies between feeder and caller.
"""

import asyncio
import ssl
import threading
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from queue import SimpleQueue
from typing import Any
from urllib.parse import urlsplit

from grpclib import GRPCError, Status
from grpclib.client import Channel, Stream
from grpclib.const import Cardinality
from grpclib.events import SendRequest, listen

from . import wire
from .batch import check_size
from .bounds import BoundedCodec, check_unsent, limit_length
from .cluster import Cluster
from .errors import Refused, Unproven, harmless, in_doubt
from .outbox import Outbox
from .proofs import Saved
from .servers import PAUSE_SECONDS, Servers

# Half of a validator's retry cache, so that what is sent again after a reconnect is still in it.
BACKLOG_BYTES = 32 << 20
# About what Python needs to keep track of a transaction.
OVERHEAD_BYTES = 300
GATHER_SECONDS = 0.002
# A validator sends a window four times a second.
SILENCE_SECONDS = 5
FINAL_STATUSES = {Status.UNAUTHENTICATED: 401, Status.PERMISSION_DENIED: 403}


def stream(
    cluster: Cluster, servers: Servers, transactions: Iterable[bytes], compact: bool
) -> Iterator[Saved]:
    """See `Client.stream`."""
    backlog, driver = Backlog(), Driver(Outbox(cluster, compact), servers)
    threading.Thread(target=_feed, args=(transactions, backlog, driver), daemon=True).start()
    early: dict[int, Saved] = {}
    number = 0
    try:
        while (news := driver.results.get()) is not None:
            if isinstance(news, BaseException):
                # What is saved beyond the gap is not yielded, so that results stay in order.
                raise news
            early |= news
            freed = 0
            while saved := early.pop(number, None):
                yield saved
                number, freed = number + 1, freed + len(saved.data) + OVERHEAD_BYTES
            backlog.free(freed)
    finally:
        backlog.close()
        driver.stop()


def _feed(transactions: Iterable[bytes], backlog: "Backlog", driver: "Driver") -> None:
    try:
        for transaction in transactions:
            check_size(transaction)
            if not backlog.take(len(transaction) + OVERHEAD_BYTES):
                return
            driver.give(transaction)
    except BaseException as error:
        driver.give(End(error))
    else:
        driver.give(End(None))


class Backlog:
    """The bytes that the feeder has drawn and that the caller has not yet got back."""

    def __init__(self) -> None:
        self._changed, self._bytes, self._open = threading.Condition(), 0, True

    def take(self, size: int) -> bool:
        """Waits for room. False once the caller has gone."""
        with self._changed:
            while self._open and self._bytes >= BACKLOG_BYTES:
                self._changed.wait()
            self._bytes += size
            return self._open

    def free(self, size: int) -> None:
        with self._changed:
            self._bytes -= size
            self._changed.notify()

    def close(self) -> None:
        with self._changed:
            self._open = False
            self._changed.notify()


class End:
    """The end of the caller's iterable, with what it raised if anything."""

    def __init__(self, error: BaseException | None):
        self.error = error


class Driver:
    """Gets all that it is given saved, on a thread of its own.

    `results` has what is saved by number, and at last `None` or an exception.
    """

    def __init__(self, outbox: Outbox, servers: Servers):
        self.results: SimpleQueue[dict[int, Saved] | BaseException | None] = SimpleQueue()
        self._outbox, self._servers = outbox, servers
        self._given: deque[bytes | End] = deque()
        self._end: End | None = None
        self._trouble = "none: it is just slow"
        self._arrived, self._sendable = asyncio.Event(), asyncio.Event()
        self._notified = False
        self._loop = asyncio.new_event_loop()
        self._moved = self._loop.time()
        self._task = self._loop.create_task(self._run())
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()

    def give(self, item: bytes | End) -> None:
        """Called by the feeder."""
        self._given.append(item)
        if not self._notified:
            self._notified = True
            self._call(self._arrived.set)

    def stop(self) -> None:
        """Called by the caller's thread."""
        self._call(self._task.cancel)

    def _call(self, function: Any) -> None:
        # The loop is closed once the stream has ended.
        with suppress(RuntimeError):
            self._loop.call_soon_threadsafe(function)

    def _serve(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop):
            try:
                self.results.put(self._loop.run_until_complete(self._task))
            except BaseException as error:
                self.results.put(error)

    async def _run(self) -> BaseException | None:
        try:
            await _first(self._gather(), self._connect(), self._watch())
        except Refused as refusal:
            if not self._outbox.is_in_doubt():
                raise
            what = f"transaction {self._outbox.oldest} of the stream and those after it"
            raise in_doubt(refusal, what) from refusal
        return self._end.error if self._end else None

    async def _gather(self) -> None:
        """Moves what the feeder has given into the outbox, and returns once all is saved."""
        while not self._end or self._outbox:
            await self._arrived.wait()
            await asyncio.sleep(GATHER_SECONDS)
            self._arrived.clear()
            self._notified = False
            if not self._outbox:
                self._moved = self._loop.time()
            while self._given:
                if isinstance(item := self._given.popleft(), End):
                    self._end = item
                else:
                    self._outbox.add(item)
            self._sendable.set()

    async def _watch(self) -> None:
        await self._stalled(self._servers.timeout, self._loop.time())
        raise TimeoutError(
            f"transaction {self._outbox.oldest} of the stream has no receipt after "
            f"{self._servers.timeout} s, so the outcome is unknown from there on; "
            f"the last trouble was {harmless(self._trouble)}"
        )

    async def _stalled(self, seconds: float, start: float) -> None:
        """Returns when one transaction has been the oldest unsaved one for `seconds` after `start`."""
        while not self._outbox or self._loop.time() < max(self._moved, start) + seconds:
            await asyncio.sleep(PAUSE_SECONDS)

    async def _connect(self) -> None:
        excluded: dict[str, Exception] = {}
        while True:
            address = self._servers.choose(excluded)
            try:
                patience = self._servers.attempt_seconds()
                await _first(self._session(address), self._stalled(patience, self._loop.time()))
            except GRPCError as error:
                self._trouble = f"{address}: {error.message}"
                if status := FINAL_STATUSES.get(error.status):
                    excluded[address] = Refused(status, error.message or "")
            except Unproven as error:
                self._trouble, excluded[address] = f"{address}: {error}", error
            # A liar can make the gRPC library raise nearly anything.
            except Exception as error:
                self._trouble = f"{address}: {error!r}"
            self._outbox.disconnect()
            self._servers.leave(address)
            await asyncio.sleep(PAUSE_SECONDS)

    async def _session(self, address: str) -> None:
        url = urlsplit(address)
        secure = url.scheme == "https"
        tls = (self._servers.tls(address) or ssl.create_default_context()) if secure else None
        port = url.port or (443 if secure else 80)

        async def vet(_: SendRequest) -> None:
            self._servers.vet(address)

        async with Channel(url.hostname, port, ssl=tls, codec=BoundedCodec()) as channel:
            listen(channel, SendRequest, vet)
            types = Cardinality.STREAM_STREAM, wire.SubmitRequest, wire.SubmitResponse
            call = channel.request(wire.SUBMIT, *types, metadata=self._servers.credentials(address))
            async with call:
                async with asyncio.timeout(SILENCE_SECONDS):
                    await call.send_request()
                limit_length(call)
                await _first(self._receive(call), self._send(call))

    async def _send(self, call: Stream[Any, Any]) -> None:
        while True:
            await self._sendable.wait()
            self._sendable.clear()
            for request in self._outbox.requests():
                await call.send_message(request)

    async def _receive(self, call: Stream[Any, Any]) -> None:
        while True:
            async with asyncio.timeout(SILENCE_SECONDS):
                if (answer := await call.recv_message()) is None:
                    await call.end()
                    await call.recv_trailing_metadata()
                    raise ConnectionError("it ended the stream")
            check_unsent(call)
            oldest = self._outbox.oldest
            if saved := self._outbox.hear(answer):
                self.results.put(saved)
            if answer.HasField("refused"):
                self._trouble = f"a refusal: {answer.refused.reason}"
            if self._outbox.oldest > oldest:
                self._moved = self._loop.time()
            if not self._outbox:
                self._arrived.set()
            self._sendable.set()


async def _first(*coroutines: Any) -> None:
    """Runs them all until one returns or raises, and then does the same."""
    tasks = [asyncio.create_task(it) for it in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    next(task for task in tasks if task in done).result()
