"""Has gateways vouch for workers, so that their calls keep their messages when their own gateways fail.

This runs in the watchdog's processes, where no handler can keep the interpreter's lock from it.
"""

import contextlib
import logging
import math
import os
import pickle
import queue
import re
import signal
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from . import braid_pb2 as wire
from ._cluster import Gateways, SilenceError
from ._types import BraidError

# Each says on standard output when it last ran, since the workers' process may read that much later.
BEAT = re.compile(rb"watchdog ([01]) ran at (\d+\.\d+)\n")
_BEAT_SECONDS = 0.5

# At once, since there is no time to try them in turn. Even one address may be a balancer's.
_VOUCHERS = 2

_POLL_SECONDS = 0.05

# In ticks of 0.25 s. A stream lingers for its worker's next call, since a new one has its gateway dial every node.
_SILENT_TICKS = 8
_LINGERING_TICKS = 6


class Plan(NamedTuple):
    """When to vouch for a worker, on the monotonic clock, unless another plan comes first."""

    begin: float = 0
    end: float = 0
    oldest_group: int = 0


class _Vouchers:
    """Those of one call of Consume."""

    def __init__(self, worker: int, gateways: Gateways, request: bytes) -> None:
        self._worker = worker
        self._gateways = gateways
        self._request = request
        self._threads: dict[int, threading.Thread] = {}
        self.plan = Plan()

    def is_wanted(self) -> bool:
        plan = self.plan
        return plan.begin <= time.monotonic() < plan.end and not _is_stopped(self._worker)

    def request(self) -> bytes:
        request = wire.VouchRequest.FromString(self._request)
        request.oldest_group = self.plan.oldest_group
        encoded: bytes = request.SerializeToString()
        return encoded

    def start_if_wanted(self) -> None:
        for turns in range(_VOUCHERS if self.is_wanted() else 0):
            if turns not in self._threads or not self._threads[turns].is_alive():
                self._threads[turns] = threading.Thread(target=self._run, args=[turns], daemon=True)
                self._threads[turns].start()

    def _run(self, turns: int) -> None:
        gateways = self._gateways.ahead(turns)
        while self.is_wanted():
            # Whatever one gateway says, the next may do better: this one may be of an older release.
            with contextlib.closing(_Vouch(self, gateways)) as stream:
                try:
                    gateways.run("Vouch", stream)
                except BraidError:
                    gateways.failures += 1
            gateways.back_off()


class _Vouch:
    """One call of Vouch."""

    def __init__(self, vouchers: _Vouchers, gateways: Gateways) -> None:
        self._vouchers = vouchers
        self._gateways = gateways
        self._unanswered = self._idle = 0
        self._outbox: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()

    def requests(self) -> Iterator[bytes]:
        return iter(self._outbox.get, None)

    def on_response(self, data: bytes) -> None:
        self._unanswered = self._gateways.failures = 0

    def on_tick(self) -> None:
        if self._unanswered >= _SILENT_TICKS:
            raise SilenceError("UNAVAILABLE", "the gateway is silent")
        if self._vouchers.is_wanted():
            self._unanswered, self._idle = self._unanswered + 1, 0
            self._outbox.put(self._vouchers.request())
        elif self._idle < _LINGERING_TICKS:
            self._idle += 1
        else:
            raise BraidError("ABORTED", "there is no call to vouch for")

    def close(self) -> None:
        self._outbox.put(None)


def _is_stopped(process: int) -> bool:
    """As by SIGSTOP: its workers have then failed. Only Linux tells."""
    try:
        return Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()[0] == b"T"
    except OSError:
        return False


def _beat(index: int) -> None:
    """The first says that this process is ready. None waits for room, or for a reader."""
    with contextlib.suppress(OSError):
        os.write(sys.stdout.fileno(), b"watchdog %d ran at %.3f\n" % (index, time.monotonic()))


def serve(worker: int, twin: int) -> None:
    """Follows the plans on standard input. That ends with the workers' process, and so do this one and any twin."""
    logging.disable()
    streams: dict[int, _Vouchers] = {}

    def read() -> None:
        with contextlib.suppress(EOFError, pickle.UnpicklingError):
            while True:
                key, opening, plan = pickle.load(sys.stdin.buffer)
                if opening:
                    streams[key] = _Vouchers(worker, *opening)
                if plan:
                    streams[key].plan = plan
                else:
                    streams.pop(key).plan = Plan()
        if twin:
            os.kill(twin, signal.SIGKILL)
            os.waitpid(twin, 0)
        os._exit(0)

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    beat_at = time.monotonic()
    if sys.platform != "win32":
        os.set_blocking(sys.stdout.fileno(), False)
    while reader.is_alive():
        if time.monotonic() >= beat_at:
            _beat(0 if twin or sys.platform == "win32" else 1)
            beat_at = math.inf if sys.platform == "win32" else time.monotonic() + _BEAT_SECONDS
        for vouchers in streams.copy().values():
            vouchers.start_if_wanted()
        time.sleep(_POLL_SECONDS)
