"""Finds a gateway, and runs one stream on it."""

import contextlib
import copy
import logging
import os
import queue
import random
import re
import socket
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Protocol

import grpc

from ._types import BraidError

log = logging.getLogger("braid")

_TICK_SECONDS = 0.25
_MOST_PROBES = 8
_ADDRESS = re.compile(r"(\[[^\]]+\]|[\w.-]+):\d{1,5}")

_Options = list[tuple[str, int | str]]

# Each stream dials afresh, and does not wait out the backoff of an earlier failure.
_OPTIONS: _Options = [("grpc.use_local_subchannel_pool", 1)]

# gRPC's own threads send these, so a gateway hears a worker whose handler keeps the interpreter's lock.
_PINGS: _Options = [("grpc.keepalive_time_ms", 400), ("grpc.http2.max_pings_without_data", 0)]

# Each ping waits for the last one's answer. An old grpcio reads that only so often, while no Python thread can.
os.environ.setdefault("GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS", "200")

_FORKS_FROM = (1, 80)

# gRPC reports a proxy's 404 as UNIMPLEMENTED, and a connection that breaks in any of the last three ways.
_RETRIABLE = {"UNAVAILABLE", "UNIMPLEMENTED", "RESOURCE_EXHAUSTED", "CANCELLED", "INTERNAL", "UNKNOWN"}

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


class _Forks:
    """A child of a process that has a channel inherits gRPC's state, and in an old grpcio none of its threads."""

    def __init__(self) -> None:
        self.channels: set[grpc.Channel] = set()
        self._inherited = False
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(after_in_child=self._on_forked)

    def _on_forked(self) -> None:
        self._inherited = bool(self.channels)

    def require_usable_grpc(self) -> None:
        if self._inherited and tuple(map(int, grpc.__version__.split(".")[:2])) < _FORKS_FROM:
            raise RuntimeError(
                f"grpcio {grpc.__version__} does not work after the fork of a process that has a producer or a worker:"
                " use grpcio 1.80 or later, or fork first, or start the child by 'spawn'"
            )


_forks = _Forks()


class Stream(Protocol):
    """One call's own half. Each method is called on a different thread."""

    def requests(self) -> Iterator[bytes]: ...

    def on_response(self, data: bytes) -> None: ...

    def on_tick(self) -> None:
        """Abandons the call by raising a BraidError."""


class SilenceError(BraidError):
    """Why a client gives up a gateway that has not answered."""


class _Address:
    """A listed address, whose name may stand for several gateways."""

    def __init__(self, listed: str, resolved: Iterable[str] = ()) -> None:
        self._listed = listed
        self._host, _, self._port = listed.rpartition(":")
        self._resolving = threading.Lock()
        self.resolved = list(resolved)

    def __reduce__(self) -> tuple[object, ...]:
        return _Address, (self._listed, self.resolved)

    def target(self, rounds: int) -> tuple[str, _Options]:
        """It goes by the last look-up, so that a slow resolver holds up no other name."""
        if self._resolving.acquire(blocking=False):
            threading.Thread(target=self._resolve, name="braid-resolver", daemon=True).start()
        known = self.resolved
        turn = rounds % (len(known) + 1)
        if len(known) < 2 or turn == 0:
            return self._listed, _OPTIONS
        return known[turn % len(known)], [*_OPTIONS, ("grpc.ssl_target_name_override", self._host)]

    def gateways(self, among: set[str] | None = None) -> int:
        """How many it stands for, at the least: one gateway may have the name, and an address of each family."""
        known = [it for it in self.resolved if among is None or it in among]
        sixes = sum(it.startswith("[") for it in known)
        return max(sixes, len(known) - sixes, among is None or self._listed in among)

    def _resolve(self) -> None:
        with contextlib.suppress(OSError, UnicodeError):
            hosts = (str(it[4][0]) for it in socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM))
            found = [f"[{it}]:{self._port}" if ":" in it else f"{it}:{self._port}" for it in hosts]
            self.resolved = [it for it in dict.fromkeys(self.resolved + found) if it in found]  # In a steady order.
        self._resolving.release()


class Gateways:
    """Takes each of a cluster's gateways in turn, in an order of its own.

    The first round leaves a name to gRPC, which takes its first address. Later rounds take the name's others.
    """

    def __init__(self, cluster: Cluster) -> None:
        _forks.require_usable_grpc()
        self._folder = cluster.credentials and cluster.credentials.absolute()
        self._addresses = [_Address(it) for it in random.sample(cluster.addresses, len(cluster.addresses))]
        self._turn = 0
        self._deniers: set[str] = set()
        self._has_met_silence = False
        self.failures = 0
        """In a row. A stream that works sets it to 0."""
        self.trouble = "no gateway has answered"

    def count(self) -> int:
        return sum(max(1, len(it.resolved)) for it in self._addresses)

    def ahead(self, turns: int) -> "Gateways":
        """Another sequence, which skips so many of the gateways that this one would take next."""
        other = copy.copy(self)
        other._turn += turns
        other._deniers = set()
        return other

    def run(self, method: str, stream: Stream) -> None:
        """Returns when the stream has ended. Raises a BraidError unless another gateway may do better."""
        address, options = self._target(self._turn)
        self._turn += 1
        try:
            self._call(address, options if method == "Produce" else options + _PINGS, method, stream)
        except BraidError as e:
            if not self.failures:
                self._deniers, self._has_met_silence = set(), False
            self._has_met_silence |= isinstance(e, SilenceError)
            if self._believes_denial(address) if e.code in _DENIALS else e.code not in _RETRIABLE:
                raise
            self.failures += 1
            self.trouble = f"{address}: {e}"
            is_news = self.failures > 1 and self.failures.bit_count() == 1
            log.log(logging.WARNING if is_news else logging.INFO, "trying the next gateway, after %s", self.trouble)

    def back_off(self) -> None:
        """No wait after the first failure, since the next gateway is probably well."""
        time.sleep(random.uniform(0, min(1, 0.05 * max(0, self.failures - 1))))
        if self._has_met_silence and 0 < self.failures < self.count() - 1:  # Later, a slow one must get its turn.
            with contextlib.suppress(BraidError):
                self._skip_to_first_that_answers()

    def _target(self, turn: int) -> tuple[str, _Options]:
        rounds, index = divmod(turn, len(self._addresses))
        return self._addresses[index].target(rounds)

    def _believes_denial(self, address: str) -> bool:
        self._deniers.add(address)
        wanted = min(_DENIALS_TO_BELIEVE, sum(it.gateways() for it in self._addresses))
        return sum(it.gateways(self._deniers) for it in self._addresses) >= wanted

    def _skip_to_first_that_answers(self) -> None:
        """A whole zone may be silent. Each tick makes an empty call on one more gateway, and the rest stay open."""
        tls, metadata = self._credentials()
        ended: queue.SimpleQueue[grpc.Future] = queue.SimpleQueue()
        turns = {}
        with contextlib.ExitStack() as channels:
            for turn in range(self._turn, self._turn + min(_MOST_PROBES, self.count() - 1)):
                channel = channels.enter_context(_dial(*self._target(turn), tls))
                call = channel.stream_stream("/braid.v1.Braid/Produce")(iter(()), metadata=metadata)
                turns[call] = turn
                call.add_done_callback(ended.put)
                with contextlib.suppress(queue.Empty):
                    if (first := ended.get(timeout=_TICK_SECONDS)).code() == grpc.StatusCode.OK:
                        self._turn = turns[first]
                        return

    def _call(self, address: str, options: _Options, method: str, stream: Stream) -> None:
        tls, metadata = self._credentials()
        errors: list[BaseException] = []
        with _dial(address, options, tls) as channel:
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

    def _credentials(self) -> tuple[grpc.ChannelCredentials | None, list[tuple[str, str]]]:
        """A renewal replaces the files one by one, so what is wrong with them now may be right at the next try."""
        if not self._folder:
            return None, []
        try:
            authority = (self._folder / "ca.crt").read_bytes()
            key, certificate, token = (_read(self._folder / it) for it in ("tls.key", "tls.crt", "token"))
            if not (key and certificate) and (key is not None or certificate is not None or token == b""):
                raise ValueError("a file is missing or empty")
            metadata = [("authorization", "Bearer " + _text(token))] if token else []
        except (OSError, ValueError) as e:
            raise BraidError("UNAVAILABLE", f"cannot use the credentials in {self._folder}: {e}") from e
        return grpc.ssl_channel_credentials(authority, key, certificate), metadata


@contextlib.contextmanager
def _dial(address: str, options: _Options, tls: grpc.ChannelCredentials | None) -> Iterator[grpc.Channel]:
    channel = grpc.secure_channel(address, tls, options) if tls else grpc.insecure_channel(address, options)
    _forks.channels.add(channel)
    try:
        yield channel
    finally:
        channel.close()
        _forks.channels.remove(channel)


def _read(file: Path) -> bytes | None:
    return file.read_bytes() if file.exists() else None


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
