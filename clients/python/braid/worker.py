"""Handles a group's messages in ordered batches."""

import asyncio
import logging
import time
from typing import Awaitable, Callable, Sequence

from grpc import StatusCode

from .braid_pb2 import ConsumeRequest, ConsumeResponse, Delivery
from .cluster import BraidError, Cluster, backoff

_SILENCE_MILLIS = 2000
_log = logging.getLogger("braid")


def _now_millis():
    return time.monotonic_ns() // 1_000_000


class Worker:
    """One member of a group. Delivery is at least once, so make the handler idempotent by each ID.

    Returning acknowledges the batch, and raising has it retried. The handler must not block the
    event loop, which sends heartbeats: give blocking work to `asyncio.to_thread`. `options` are
    fields of Join in braid.proto, such as `max_batch` and `concurrency`.
    """

    def __init__(
        self, cluster: Cluster, topic: str, group: str, handler: Callable[[Sequence[Delivery]], Awaitable], **options
    ):
        self._cluster = cluster
        self._join = ConsumeRequest.Join(topic=topic, group=group, **options)
        self._handler = handler
        self._stopping = False
        self._outbox: asyncio.Queue[ConsumeRequest] = asyncio.Queue()
        self.joined = asyncio.Event()

    async def run(self):
        """Returns after `stop`. It outlasts any outage, and raises only what a retry cannot mend."""
        failures = 0
        for address in self._cluster._gateways():
            if self._stopping:
                return
            try:
                await self._consume(address)
            except BraidError as e:
                if not e.retriable:
                    raise
                _log.info("lost the gateway at %s: %s", address, e)
            failures = 1 if self.joined.is_set() else failures + 1
            self.joined.clear()
            await backoff(failures)

    def stop(self):
        """Finishes the batches under way, and hands this worker's share to the others."""
        self._stopping = True
        self._outbox.put_nowait(ConsumeRequest(leave={}))

    async def _consume(self, address):
        outbox = self._outbox = asyncio.Queue()
        outbox.put_nowait(ConsumeRequest(join=self._join))
        calls = set()
        heard_at = _now_millis()

        async def requests():
            while True:
                request = await outbox.get()
                request.clock_millis = _now_millis()
                yield request

        def on_response(response):
            nonlocal heard_at
            heard_at = _now_millis()
            self.joined.set()
            if response.HasField("batch"):
                call = asyncio.create_task(self._handle(response.batch, outbox))
                calls.add(call)
                call.add_done_callback(calls.discard)

        def on_tick():
            if _now_millis() - heard_at > _SILENCE_MILLIS:
                raise BraidError(StatusCode.UNAVAILABLE, "the gateway is silent")
            outbox.put_nowait(ConsumeRequest())

        try:
            await self._cluster._stream(address, "Consume", requests(), ConsumeResponse, on_response, on_tick)
        finally:
            await asyncio.gather(*calls)  # Or the next stream could give it the same sub-keys.

    async def _handle(self, batch, outbox):
        outcome = {"expired": {}}
        if _now_millis() < batch.begin_by_millis:
            try:
                await self._handler(batch.deliveries)
                outcome = {"handled": {}}
            except Exception as e:
                _log.warning("the handler failed on a batch of %d, which will be retried", len(batch.deliveries), exc_info=e)
                outcome = {"error": repr(e)[:500]}
        outbox.put_nowait(ConsumeRequest(result={"batch_id": batch.id, **outcome}))
