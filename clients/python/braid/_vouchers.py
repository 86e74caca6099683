"""Has other gateways vouch for a worker, so that its calls keep their messages when its own gateway fails."""

import contextlib
import queue
import threading
import time
from collections.abc import Callable, Iterator
from math import inf

from . import braid_pb2 as wire
from ._cluster import Gateways, SilenceError
from ._types import BraidError

SILENCE_SECONDS = 2

# A lease lasts for 2 s. These leave about half of that for reaching another gateway.
DOUBT_SECONDS = 0.6
SLOW_CALL_SECONDS = 0.1
_VOUCHERS = 2

# Ticks come every 0.25 s, unless a handler keeps the interpreter's lock.
_STARVED_SECONDS = 0.4

# The longest wait for a standby to open or close, and between tries to open one.
_STANDBY_SECONDS = 1


class Vouchers:
    """Those of one call of Consume.

    A handler that keeps the interpreter's lock lets none start. So the first stands by from before the first call,
    and gRPC's own pings vouch whenever its requests stop.
    """

    def __init__(
        self,
        gateways: Gateways,
        join: wire.ConsumeRequest.Join,
        is_in_doubt: Callable[[], bool],
        is_busy_unleased: Callable[[], bool],
        ages: Callable[[], list[float]],
    ) -> None:
        self._gateways = gateways
        self._is_in_doubt = is_in_doubt
        self._is_busy_unleased = is_busy_unleased
        self._ages = ages
        self._request = wire.VouchRequest(group=join.group, pings_vouch_millis=join.handler_timeout_millis)
        self._threads: dict[int, threading.Thread] = {}
        self._starting = threading.Lock()
        self._settled = threading.Event()
        self._closed = threading.Event()
        self._starved_at = -inf
        self.oldest_group = 0

    def open(self, binding: wire.Binding, secret: str) -> None:
        """Waits a little for the standby, since the first batch may follow at once."""
        self._request.MergeFrom(wire.VouchRequest(binding=binding, secret=secret))
        self.start_if_needed()
        if self._gateways.has_several():
            self._settled.wait(_STANDBY_SECONDS)

    def close(self) -> None:
        """Waits for them to end, or their pings could vouch throughout a call of the next stream."""
        with self._starting:
            self._closed.set()
        for thread in self._threads.values():
            thread.join(_STANDBY_SECONDS)

    def start_if_needed(self) -> None:
        for turns in range(min(_VOUCHERS, self._gateways.count())):
            if self._request.HasField("binding") and self._is_wanted(turns):
                with self._starting:
                    if not self._closed.is_set() and not (turns in self._threads and self._threads[turns].is_alive()):
                        thread = threading.Thread(target=self._run, args=[turns], name="braid-vouch", daemon=True)
                        self._threads[turns] = thread
                        thread.start()

    def _is_needed(self) -> bool:
        """A starved interpreter may learn too late that its gateway has failed."""
        is_starved = time.monotonic() - self._starved_at < SILENCE_SECONDS
        return (is_starved or self._is_in_doubt()) and max(self._ages(), default=0) > SLOW_CALL_SECONDS

    def _is_wanted(self, turns: int) -> bool:
        return not self._closed.is_set() and ((turns == 0 and self._gateways.has_several()) or self._is_needed())

    def _run(self, turns: int) -> None:
        gateways, own = self._gateways.ahead(turns), self._gateways.latest
        while self._is_wanted(turns):
            if not self._is_needed():
                gateways.skip(own)
            # Whatever one gateway says, the next may do better: this one may be of an older release.
            with contextlib.closing(_Vouch(self, gateways, turns)) as stream:
                try:
                    gateways.run("Vouch", stream)
                except BraidError:
                    gateways.failures += 1
            if self._is_needed():
                gateways.back_off()
            elif self._is_wanted(turns) and gateways.failures >= gateways.count() - 1:
                self._settled.set()
                self._closed.wait(_STANDBY_SECONDS)


class _Vouch:
    """One call of Vouch."""

    def __init__(self, vouchers: Vouchers, gateways: Gateways, turns: int) -> None:
        self._vouchers = vouchers
        self._gateways = gateways
        self._turns = turns
        self._heard_at = self._ticked_at = time.monotonic()
        self._is_due: queue.SimpleQueue[bool] = queue.SimpleQueue()

    def requests(self) -> Iterator[bytes]:
        vouchers = self._vouchers
        while self._is_due.get():
            vouches = vouchers._is_needed() or vouchers._is_busy_unleased()
            request = wire.VouchRequest(oldest_group=vouchers.oldest_group, standby=not vouches)
            request.MergeFrom(vouchers._request)
            yield request.SerializeToString()

    def on_response(self, data: bytes) -> None:
        self._heard_at = time.monotonic()
        self._gateways.failures = 0
        self._vouchers._settled.set()

    def on_tick(self) -> None:
        now = time.monotonic()
        gap, self._ticked_at = now - self._ticked_at, now
        if gap > _STARVED_SECONDS:  # So was the thread that reads.
            self._heard_at = self._vouchers._starved_at = now
        if not self._vouchers._is_wanted(self._turns):
            raise BraidError("ABORTED", "there is no call to vouch for")
        if now - self._heard_at > SILENCE_SECONDS:
            raise SilenceError("UNAVAILABLE", "the gateway is silent")
        self._is_due.put(True)

    def close(self) -> None:
        self._is_due.put(False)
