"""What every worker is made of: it stays in its group, through one gateway after another, and hands out calls."""

import queue
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from math import ceil, inf
from traceback import format_exception_only
from typing import Literal

from . import braid_pb2 as wire
from ._cluster import Cluster, ElapsedClock, Gateways, SilenceError, log
from ._outputs import Outputs, close_all, requests_of
from ._types import BraidError, Delivery, Message, PoisonMessageError
from ._vouchers import Plan
from ._watchdog import watchdog

SILENCE_SECONDS = 2

# A lease lasts for 2 s. These leave about half of that for reaching another gateway.
DOUBT_SECONDS = 0.6
SLOW_CALL_SECONDS = 0.1

# Ticks come every 0.25 s, unless a handler keeps the interpreter's lock.
_STARVED_SECONDS = 0.4

_MOST_CAUSES = 32

# A worker that can begin no call gives up after this long, or its timeout if that is longer.
HUNG_SECONDS = 60

HUNG = (
    "the worker has stopped, because its calls have all timed out and none has returned. Restart its process."
    " 'braid group describe' lists any message that is stuck"
)


@dataclass(frozen=True, kw_only=True)
class WorkerOptions:
    name: str = ""
    """For people, in `braid group describe`."""
    max_batch: int = 500
    """The most messages in a call. A batch never waits to fill."""
    concurrency: int = 1
    """The most calls under way. They never share a sub-key."""
    handler_timeout: float = 30
    """The seconds after which a call's messages go to other workers. The call is not interrupted."""
    buffer_bytes: int = 4 << 20
    """The most that the gateway reads ahead for this worker."""
    start: Literal["beginning", "end"] | datetime = "beginning"
    """Where the group starts, if this worker creates it."""
    relaxed: bool = False
    """Whether a new group's child lanes wait only for their own ranges of their parents."""

    def __post_init__(self) -> None:
        if min(self.max_batch, self.handler_timeout, self.buffer_bytes) <= 0 or not 1 <= self.concurrency <= 1024:
            raise ValueError("a worker's limits must be positive, and its concurrency at most 1,024")
        if not isinstance(self.start, datetime) and self.start not in ("beginning", "end"):
            raise ValueError(f"a group starts at 'beginning', 'end' or a datetime, not {self.start!r}")


class Member:
    """`submit` must not wait. Heartbeats are sent by the thread in `run`, so a handler cannot hold them up."""

    def __init__(self, cluster: Cluster, topic: str, group: str, options: WorkerOptions) -> None:
        start = options.start
        self._join = wire.ConsumeRequest.Join(
            topic=topic,
            group=group,
            worker_name=options.name,
            max_batch=options.max_batch,
            concurrency=options.concurrency,
            handler_timeout_millis=ceil(min(options.handler_timeout * 1000, 2**31 - 1)),
            buffer_bytes=options.buffer_bytes,
            start_millis=max(0, int(start.timestamp() * 1000)) if isinstance(start, datetime) else -(start == "end"),
            relaxed=options.relaxed,
        )
        self._gateways = Gateways(cluster)
        self._options = options
        self._changed = threading.Condition()
        self._running: dict[Call, float] = {}
        """When each began, oldest first. Those of earlier streams have timed out."""
        self._call_ended_at = -inf
        self._stream: _Stream | None = None
        self._stopping = self._aborted = False
        self._hung_for = 0.0
        self.has_hung = False

    def forward_to(self, topics: Sequence[str]) -> None:
        """Before `run`."""
        self._join.output_topics.extend(topics)

    def run(self, submit: Callable[["Call"], object]) -> None:
        with watchdog.running():
            while not self._stopping:
                self._gateways.back_off()
                watchdog.mend()
                stream = self._stream = _Stream(self, submit)
                try:
                    self._gateways.run("Consume", stream)
                finally:
                    stream.close()
        if self.has_hung:
            raise BraidError("ABORTED", HUNG)

    def _count_hang(self, seconds: float) -> None:
        """So long has passed, in which this process ran. Only its end can end calls that never return."""
        with self._changed:
            ages = [time.monotonic() - began for began in self._running.values()]
        is_full = len(ages) >= self._options.concurrency and min(ages) >= self._options.handler_timeout
        self._hung_for = self._hung_for + seconds if is_full and not self._stopping else 0
        if self._hung_for > max(HUNG_SECONDS, self._options.handler_timeout):
            self.has_hung = True
            self.stop()

    def stop(self) -> None:
        self._stopping = True
        if self._stream:
            self._stream.leave()

    def abort(self) -> None:
        self._aborted = True
        self.stop()


class _Stream:
    """One call of Consume."""

    def __init__(self, member: Member, submit: Callable[["Call"], object]) -> None:
        self._member = member
        self._submit = submit
        self._heard_at = time.monotonic()
        self._parts: list[bytes] = []
        self.clock = ElapsedClock()
        self.outbox: queue.SimpleQueue[wire.ConsumeRequest | None] = queue.SimpleQueue()
        with member._changed:
            self._hung = list(member._running)
        first = wire.ConsumeRequest(join=member._join)
        first.join.concurrency -= len(self._hung)
        self.outbox.put(first)
        self.renewing: dict[int, wire.Batch] = {}
        self._key = next(watchdog.keys)
        self._opening: tuple[Gateways, bytes] | None = None
        self._oldest_group = 0
        self._starved_at = -inf
        self._unleased = False
        self._ticked_at = time.monotonic()
        self.closed = False

    def requests(self) -> Iterator[bytes]:
        while (request := self.outbox.get()) is not None:
            request.clock_millis = int(self.clock.now() * 1000)
            yield request.SerializeToString()

    def on_response(self, data: bytes) -> None:
        response = wire.ConsumeResponse.FromString(data)
        self._heard_at = time.monotonic()
        self._member._gateways.failures = 0
        match response.WhichOneof("response"):
            case None if response.HasField("binding"):
                if len(response.binding.output_topics) != len(self._member._join.output_topics):
                    raise BraidError("FAILED_PRECONDITION", "the gateway is too old to forward: upgrade the cluster")
                self._member._join.binding.CopyFrom(response.binding)
                self._open(response)
            case None:
                self._unleased = response.unleased
            case "batch":
                self._on_batch(response.batch)
            case "part":
                self._parts.append(response.part.data)
                if response.part.last:
                    self._on_batch(wire.Batch.FromString(b"".join(self._parts)))
                    self._parts.clear()
            case "renewal":
                batch = self.renewing.pop(response.renewal.batch_id)
                if response.renewal.HasField("begin_by_millis"):
                    batch.begin_by_millis = response.renewal.begin_by_millis
                    self._submit(Call(self, batch))

    def _open(self, first: wire.ConsumeResponse) -> None:
        request = wire.VouchRequest(group=self._member._join.group, binding=first.binding, secret=first.secret)
        with self._member._changed:
            if not self.closed:
                self._opening = self._member._gateways.ahead(0), request.SerializeToString()

    def _on_batch(self, batch: wire.Batch) -> None:
        self._oldest_group = batch.oldest_group
        self._submit(Call(self, batch))

    def on_tick(self) -> None:
        if self._member._aborted:
            raise BraidError("CANCELLED", "the worker was cancelled")
        now = time.monotonic()
        gap = now - self._ticked_at
        self._starved_at = now if gap > _STARVED_SECONDS else self._starved_at
        self._ticked_at = now
        if gap > SILENCE_SECONDS / 2:  # The interpreter was blocked, so it has asked nothing and read nothing.
            self._heard_at = max(self._heard_at, min(now, self._heard_at + gap) - DOUBT_SECONDS)
        if gap > SILENCE_SECONDS:
            log.warning("a worker's batches may come again: its interpreter was blocked for %.1f s", gap)
        if now - self._heard_at > SILENCE_SECONDS and not self._may_be_starved():
            raise SilenceError("UNAVAILABLE", "the gateway is silent")
        self.tell_watchdog()
        watchdog.require()
        self._member._count_hang(min(gap, SILENCE_SECONDS))
        has_more_places = any(it not in self._member._running for it in self._hung)
        if self._member._stopping or has_more_places:
            self.leave()
        self.outbox.put(wire.ConsumeRequest())

    def _may_be_starved(self) -> bool:
        """By a handler that keeps the interpreter's lock. No new stream could open before its call ends anyway."""
        return bool(self._ages()) or time.monotonic() - self._member._call_ended_at < SILENCE_SECONDS / 2

    def leave(self) -> None:
        self.outbox.put(wire.ConsumeRequest(leave=wire.ConsumeRequest.Leave()))

    def close(self) -> None:
        """Waits until its calls end or time out, or the next stream could bring the same sub-keys; and for a place."""
        member = self._member
        self.outbox.put(None)
        with member._changed:
            self.closed = True
            while self._ages() or (len(member._running) >= member._options.concurrency and not member._stopping):
                self.tell_watchdog()
                member._changed.wait(SLOW_CALL_SECONDS)
                member._count_hang(SLOW_CALL_SECONDS)
            if self._opening:
                watchdog.tell(self._key, self._opening, None)
                self._opening = None

    def _ages(self) -> list[float]:
        """Of the calls whose messages no other may have."""
        member, now = self._member, time.monotonic()
        with member._changed:
            ages = [now - began for began in member._running.values()]
        return [] if member._aborted else [it for it in ages if it < member._options.handler_timeout]

    def tell_watchdog(self) -> bool:
        """At each tick, and as each call begins or ends. False if nothing could vouch for a call."""
        with self._member._changed:
            return not self._opening or watchdog.tell(self._key, self._opening, self._plan())

    def _plan(self) -> Plan:
        """To vouch for slow calls if the gateway is in doubt, or once this process is too starved to know that."""
        now, ages = time.monotonic(), self._ages()
        if not ages:
            return Plan(oldest_group=self._oldest_group)
        is_in_doubt = self.closed or self._unleased or now - self._heard_at > DOUBT_SECONDS
        is_starved = now - self._starved_at < SILENCE_SECONDS
        doubt_at = now if is_in_doubt or is_starved else self._ticked_at + _STARVED_SECONDS
        begin = max(doubt_at, now - max(ages) + SLOW_CALL_SECONDS)
        return Plan(begin, now - min(ages) + self._member._options.handler_timeout, self._oldest_group)


class Call:
    """One batch on its way to the handler."""

    def __init__(self, stream: _Stream, batch: wire.Batch) -> None:
        self._stream = stream
        self._batch = batch
        topics = tuple(stream._member._join.output_topics)
        self.outputs = [Outputs(topics, it) for it in range(len(batch.deliveries))] if topics else []

    def begin(self) -> list[Delivery] | None:
        """Call it just before the handler, and then `end`. None if the handler must not be called now."""
        stream, batch = self._stream, self._batch
        deliveries = [_delivery(it) for it in batch.deliveries]
        with stream._member._changed:
            stream._member._running[self] = time.monotonic()
            is_watched = stream.tell_watchdog()  # Before the lease is checked, since it may wait.
            if not is_watched or stream.closed or stream.clock.now() * 1000 >= batch.begin_by_millis:
                del stream._member._running[self]
                stream.tell_watchdog()
                stream.renewing[batch.id] = batch
                stream.outbox.put(wire.ConsumeRequest(renew=batch.id))
                return None
        return deliveries

    def end(self, error: BaseException | None) -> None:
        result = wire.ConsumeRequest.Result(batch_id=self._batch.id)
        close_all(self.outputs)
        if error is None:
            for request in requests_of(self._batch.id, self.outputs):
                self._stream.outbox.put(request)
            result.handled.SetInParent()
        else:
            log.warning("the handler failed on a batch of %d", len(self._batch.deliveries), exc_info=error)
            text = "".join(format_exception_only(error)).strip()[:300]
            result.failed.error = text.encode(errors="backslashreplace").decode()
            result.failed.poison = _is_poison(error)
        self._stream.outbox.put(wire.ConsumeRequest(result=result))
        member = self._stream._member
        with member._changed:
            del member._running[self]
            member._call_ended_at = time.monotonic()
            member._changed.notify()
            self._stream.tell_watchdog()


def _is_poison(error: BaseException | None) -> bool:
    for _ in range(_MOST_CAUSES):
        if error is None or isinstance(error, PoisonMessageError):
            return error is not None
        error = error.__cause__
    return False


def _delivery(it: wire.Delivery) -> Delivery:
    source = it.message
    message = Message(source.key, source.sub_key, source.value, {each.name: each.value for each in source.headers})
    return Delivery(it.id, message, it.lane, it.offset, it.time_millis, it.attempt, it.log_time_millis)
