"""Sends messages, and resends them through another gateway until each is acknowledged."""

import asyncio
import secrets
import time
from collections import OrderedDict, deque
from dataclasses import dataclass
from typing import NamedTuple

from grpc import StatusCode

from .braid_pb2 import Message, ProduceRequest, ProduceResponse
from .cluster import BraidError, Cluster, backoff

_DEADLINE_SECONDS = 60
_SILENCE_SECONDS = 2
_REQUEST_RECORDS = 1000
_REQUEST_BYTES = 60_000


class Receipt(NamedTuple):
    id: str
    duplicate: bool
    """The number had been stored before, by a retry or by an earlier producer of this name."""


class SendError(Exception):
    """A send has failed for good. Unless `maybe_written`, it is not stored and never will be."""

    def __init__(self, cause: Exception, maybe_written: bool):
        super().__init__(f"{'unknown' if maybe_written else 'not written'}: {cause}")
        self.__cause__ = cause
        self.maybe_written = maybe_written


@dataclass
class _Send:
    record: ProduceRequest.Record
    size: int
    created_at: float
    future: asyncio.Future
    maybe_written: bool


class Producer:
    """Stores each message once, and each sub-key's in the order of the calls to `send`.

    The first failed send stops it, so that no message is stored after a gap. With a `name`, number
    the sends yourself: a new producer of that name can then replay them and store none twice.
    """

    def __init__(self, cluster: Cluster, topic: str, *, name: str | None = None, buffer_bytes: int = 32 << 20):
        self._cluster = cluster
        identity = {"session": secrets.token_hex(16)} if name is None else {"name": name}
        self._open = ProduceRequest.Open(topic=topic, **identity)
        self._named = name is not None
        self._room = self._buffer_bytes = buffer_bytes
        self._unacknowledged: OrderedDict[int, _Send] = OrderedDict()
        self._last_number = -1
        self._id = ""
        self._stopped_by: Exception | None = None
        self._stream: _Stream | None = None
        self._task = asyncio.create_task(self._run())

    def send(self, message: Message, number: int | None = None) -> "asyncio.Future[Receipt]":
        """Returns at once. The future completes when the message is fsynced on a majority."""
        if self._named == (number is None):
            raise TypeError("a named producer's sends have numbers, and no other's do")
        record = ProduceRequest.Record(number=self._last_number + 1 if number is None else number, message=message)
        size = record.ByteSize()
        self._stopped_by = self._stopped_by or self._check(record, size)
        if self._stopped_by:
            raise SendError(self._stopped_by, maybe_written=self._named)
        send = _Send(record, size, time.monotonic(), asyncio.get_running_loop().create_future(), self._named)
        self._last_number = record.number
        self._room -= size
        self._unacknowledged[record.number] = send
        if self._stream:
            self._stream.add(send)
        return asyncio.shield(send.future)

    def _check(self, record, size):
        message = record.message
        keys = [len(message.key.encode()), len(message.sub_key.encode())]
        headers = sum(len(name.encode()) + len(value) for name, value in message.headers.items())
        if record.number <= self._last_number:
            return ValueError("numbers must rise, from 0 or above")
        if max(keys) > 1024 or len(message.headers) > 128 or sum(keys) + headers + len(message.value) > 1 << 20:
            return ValueError("a message may have 1 MiB, 128 headers, and 1,024 bytes in its key or sub-key")
        return BufferError("the buffer is full: await drain() between sends") if size > self._room else None

    async def drain(self):
        """Backpressure: waits until the buffer is at most half full."""
        while self._room < self._buffer_bytes / 2:
            await asyncio.wait([self._oldest().future])

    async def flush(self):
        """Waits for every send so far. Raises a SendError if any has ever failed."""
        await asyncio.shield(asyncio.gather(*(send.future for send in self._unacknowledged.values())))
        if self._stopped_by:
            raise SendError(self._stopped_by, maybe_written=True)

    def abort(self):
        """Fails whatever is unacknowledged."""
        self._task.cancel()
        self._fail(BraidError(StatusCode.CANCELLED, "the producer was closed"))

    async def __aenter__(self):
        return self

    async def __aexit__(self, error_type, *_):
        try:
            if not error_type:
                await self.flush()
        finally:
            self.abort()
            await asyncio.wait([self._task])

    def _oldest(self) -> _Send | None:
        return next(iter(self._unacknowledged.values()), None)

    async def _run(self):
        failures = 0
        silence = _SILENCE_SECONDS
        try:
            for address in self._cluster._gateways():
                stream = self._stream = _Stream(self, silence)
                try:
                    await self._cluster._stream(
                        address, "Produce", stream.requests(), ProduceResponse, stream.on_response, stream.on_tick
                    )
                except BraidError as e:
                    oldest = self._oldest()
                    if not e.retriable or (oldest and time.monotonic() - oldest.created_at > _DEADLINE_SECONDS):
                        raise
                if stream.acknowledged:
                    failures, silence = 0, _SILENCE_SECONDS
                failures += 1
                silence = min(2 * silence, 16) if stream.timed_out else silence
                await backoff(failures)
        except Exception as e:
            self._fail(e)

    def _settle(self, number, duplicate):
        if send := self._unacknowledged.pop(number, None):
            self._room += send.size
            send.future.set_result(Receipt(f"{self._id}-{number}", duplicate))

    def _fail(self, cause):
        self._stopped_by = self._stopped_by or cause
        for send in self._unacknowledged.values():
            send.future.set_exception(SendError(cause, send.maybe_written))
        self._unacknowledged.clear()
        self._room = self._buffer_bytes


class _Stream:
    """One call of Produce. It begins with the producer's oldest unacknowledged send."""

    def __init__(self, producer: Producer, silence: float):
        self._producer = producer
        self._silence = silence
        self._unsent = deque(producer._unacknowledged.values())
        self._wake = asyncio.Event()
        self._stamp = None
        self._progress_at = time.monotonic()
        self.acknowledged = self.timed_out = False

    def add(self, send):
        self._unsent.append(send)
        self._wake.set()

    async def requests(self):
        yield ProduceRequest(open=self._producer._open)
        while True:
            await self._wake.wait()
            self._wake.clear()
            while self._unsent and self._stamp is not None and not self._is_overdue():
                yield ProduceRequest(records=self._take(), stamp=self._stamp)

    def _take(self):
        records, size = [], 0
        while self._unsent and len(records) < _REQUEST_RECORDS:
            size += self._unsent[0].size
            if records and size > _REQUEST_BYTES:
                break
            send = self._unsent.popleft()
            send.maybe_written = True
            records.append(send.record)
        return records

    def on_response(self, response):
        self._producer._id = response.producer_id or self._producer._id
        self._stamp = response.stamp
        self._wake.set()
        for number in response.stored:
            self._producer._settle(number, duplicate=False)
        for number in response.duplicates:
            self._producer._settle(number, duplicate=True)
        if response.stored or response.duplicates:
            self._progress_at = time.monotonic()
            self.acknowledged = True

    def _is_overdue(self):
        """Checked before each request too, since the cluster forgets a session while a process is suspended."""
        oldest = self._producer._oldest()
        return oldest and time.monotonic() - oldest.created_at > _DEADLINE_SECONDS

    def on_tick(self):
        oldest = self._producer._oldest()
        if self._is_overdue():
            raise BraidError(StatusCode.DEADLINE_EXCEEDED, f"no acknowledgement in {_DEADLINE_SECONDS} s")
        if oldest and time.monotonic() - max(self._progress_at, oldest.created_at) > self._silence:
            self.timed_out = True
            raise BraidError(StatusCode.UNAVAILABLE, "the gateway acknowledges nothing")
