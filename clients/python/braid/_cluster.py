"""Finds a gateway, and runs one stream on it."""

import itertools
import logging
import os
import random
import re
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

import grpc

from ._types import BraidError

log = logging.getLogger("braid")

_TICK_SECONDS = 0.25
_ADDRESS = re.compile(r"(\[[^\]]+\]|[\w.-]+):\d{1,5}")

# Each stream dials afresh, and does not wait out the backoff of an earlier failure.
_OPTIONS = [("grpc.use_local_subchannel_pool", 1)]

# gRPC reports a connection that breaks under a stream in any of the last three ways.
_RETRIABLE = {"UNAVAILABLE", "RESOURCE_EXHAUSTED", "CANCELLED", "INTERNAL", "UNKNOWN"}

# One gateway may have an old copy of the rules, so these are believed only from several.
_DENIALS = {"UNAUTHENTICATED", "PERMISSION_DENIED"}
_DENIALS_TO_BELIEVE = 3


class Cluster:
    """Where the gateways are, and who the caller is. It holds no connection.

    `addresses` is "host:port,host:port", of gRPC ports. `credentials` is a folder from `braid credentials`:
    ca.crt, with either tls.crt and tls.key, or token. It is read again for each connection.
    """

    def __init__(self, addresses: str, credentials: str | os.PathLike[str] | None = None) -> None:
        self.addresses = tuple(addresses.replace(",", " ").split())
        self.credentials = None if credentials is None else Path(credentials)
        if not self.addresses or not all(map(_ADDRESS.fullmatch, self.addresses)):
            raise ValueError(f"{addresses!r} is not a list of addresses, such as 'one:9400,two:9400'")
        if self.credentials and not (self.credentials / "ca.crt").is_file():
            raise ValueError(f"there is no ca.crt in {self.credentials}")


class Stream(Protocol):
    """One call's own half. Each method is called on a different thread."""

    def requests(self) -> Iterator[bytes]: ...

    def on_response(self, data: bytes) -> None: ...

    def on_tick(self) -> None:
        """Abandons the call by raising a BraidError."""


class Gateways:
    """Takes each of a cluster's gateways in turn, in an order of its own."""

    def __init__(self, cluster: Cluster) -> None:
        self._folder = cluster.credentials
        self._addresses = itertools.cycle(random.sample(cluster.addresses, len(cluster.addresses)))
        self._denials_to_believe = min(_DENIALS_TO_BELIEVE, len(cluster.addresses))
        self._denials = 0
        self.failures = 0
        """In a row. A stream that works sets it to 0."""
        self.trouble = "no gateway has answered"

    def run(self, method: str, stream: Stream) -> None:
        """Returns when the stream has ended. Raises a BraidError unless another gateway may do better."""
        address = next(self._addresses)
        try:
            self._call(address, method, stream)
        except BraidError as e:
            self._denials = (self._denials if self.failures else 0) + (e.code in _DENIALS)
            if e.code not in _RETRIABLE | _DENIALS or self._denials == self._denials_to_believe:
                raise
            self.failures += 1
            self.trouble = f"{address}: {e}"
            is_news = self.failures > 1 and self.failures.bit_count() == 1
            log.log(logging.WARNING if is_news else logging.INFO, "trying the next gateway, after %s", self.trouble)

    def back_off(self) -> None:
        """No wait after the first failure, since the next gateway is probably well."""
        time.sleep(random.uniform(0, min(1, 0.05 * max(0, self.failures - 1))))

    def _call(self, address: str, method: str, stream: Stream) -> None:
        token = self._read("token")
        metadata = [("authorization", "Bearer " + _text(token))] if token else []
        errors: list[BaseException] = []
        with self._channel(address) as channel:
            call = channel.stream_stream(f"/braid.v1.Braid/{method}")(stream.requests(), metadata=metadata)

            def read() -> None:
                try:
                    for data in call:
                        stream.on_response(data)
                except grpc.RpcError as e:
                    errors.append(BraidError(e.code().name, e.details()))
                except BaseException as e:
                    errors.append(e)

            reader = threading.Thread(target=read, name="braid-reader", daemon=True)
            reader.start()
            while reader.is_alive():
                stream.on_tick()
                reader.join(_TICK_SECONDS)
        if errors:
            raise errors[0]

    def _channel(self, address: str) -> grpc.Channel:
        if not self._folder:
            return grpc.insecure_channel(address, _OPTIONS)
        authority = (self._folder / "ca.crt").read_bytes()
        tls = grpc.ssl_channel_credentials(authority, self._read("tls.key"), self._read("tls.crt"))
        return grpc.secure_channel(address, tls, _OPTIONS)

    def _read(self, name: str) -> bytes | None:
        return (self._folder / name).read_bytes() if self._folder and (self._folder / name).exists() else None


def _text(saved: bytes) -> str:
    """As editors and shells save it: perhaps with a byte order mark, or in UTF-16."""
    return saved.decode("utf-16" if saved[:2] in (b"\xff\xfe", b"\xfe\xff") else "utf-8-sig").strip()


class ElapsedClock:
    """Seconds that never go back, and count a suspension of the machine, which the monotonic clock leaves out.

    The wall clock gains on it then. A wall clock that is set ahead looks the same.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._lead = time.time() - time.monotonic()
        self._suspended = 0.0

    def now(self) -> float:
        with self._lock:
            wall, monotonic = time.time(), time.monotonic()
            gain, self._lead = wall - monotonic - self._lead, wall - monotonic
            self._suspended += gain if gain > 0.05 else 0
            return monotonic + self._suspended
