"""What every producer is made of: it resends through one gateway after another, until each send has a receipt."""

import asyncio
import concurrent.futures
import os
import secrets
import threading
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import TypeAlias

from . import braid_pb2 as wire
from ._cluster import Cluster, ElapsedClock, Gateways, SilenceError
from ._outputs import copy_message
from ._types import BraidError, Message, NumberConflictError, Receipt, SendError, Status, UnprovedError

_SILENCE_SECONDS = 2
_MOST_SILENCE_SECONDS = 16
_RESEND_SECONDS = 300
_STARVED_SECONDS = 0.6
_MOST_YIELD_SECONDS = 1
_REQUEST_RECORDS = 1000
_REQUEST_BYTES = 60_000
_SEND_OVERHEAD_BYTES = 2048

AnyFuture: TypeAlias = "concurrent.futures.Future[Receipt] | asyncio.Future[Receipt]"

_this_thread = threading.local()


@dataclass(frozen=True, kw_only=True)
class ProducerOptions:
    deadline: float = 60
    """The seconds after which a send without a receipt fails. At most 300."""
    buffer_bytes: int = 32 << 20
    """While sends without receipts hold more than this, the application is made to wait."""
    replaying: bool = False
    """For a named producer: go on past a message that the cluster cannot prove to be stored. See UnprovedError."""

    def __post_init__(self) -> None:
        if not 0 < self.deadline <= _RESEND_SECONDS or self.buffer_bytes <= 0:
            raise ValueError("a producer needs a deadline of over 0 and at most 300 seconds, and a positive buffer")


@dataclass(slots=True)
class _Send:
    number: int
    encoded: bytes
    """A request with this one record. Joined together, such requests are one."""
    sent_at: float
    resend_until: float
    future: AnyFuture
    maybe_stored: bool


class _Starvation:
    """Tells from the gaps between a producer's ticks that its threads have waited for the interpreter's lock."""

    def __init__(self) -> None:
        self.yielded_at = self._ticked_at = time.monotonic()
        self._last_gap = 0.0

    def tick(self) -> float:
        """Returns the gap before it, if that was too long; or else 0."""
        now = time.monotonic()
        gap, self._ticked_at = now - self._ticked_at, now
        self._last_gap = gap if gap > _STARVED_SECONDS else 0
        return self._last_gap

    def rest(self) -> None:
        """The gap before the next tick is by choice."""
        self._ticked_at, self._last_gap = float("inf"), 0

    def owed_seconds(self) -> float:
        """For how long the program should now leave the lock to them."""
        now = time.monotonic()
        gap = min(max(self._last_gap, now - self._ticked_at), now - self.yielded_at)
        return min(gap / 2, _MOST_YIELD_SECONDS) if gap > _STARVED_SECONDS else 0


class Sender:
    """Any thread may use it. `dispatch` runs the task that completes some futures, wherever they need that."""

    def __init__(
        self,
        cluster: Cluster,
        topic: str,
        name: str | None,
        options: ProducerOptions | None,
        dispatch: Callable[[Callable[[], None]], object],
    ) -> None:
        self._named = name is not None
        self._open = wire.ProduceRequest.Open(
            topic=topic,
            name=name,
            session=None if self._named else secrets.token_hex(16),
            replaying=options is not None and options.replaying,
        )
        self._options = options or ProducerOptions()
        self._dispatch = dispatch
        self._gateways = Gateways(cluster)
        self._clock = ElapsedClock()
        self._starvation = _Starvation()
        self._process = os.getpid()
        self._born_nanos = time.monotonic_ns()
        self._lock = threading.RLock()
        self._answered = threading.Condition(self._lock)
        self._unanswered: OrderedDict[int, _Send] = OrderedDict()
        self._completing: set[int] = set()
        """The sends that have their outcomes, and whose callbacks may be running."""
        self._held_bytes = 0
        self._last_number = -1
        self._conflict = -1
        self._silence = _SILENCE_SECONDS
        self._refusal: SendError | None = None
        """Why it takes no more sends."""
        self._has_failures = False
        self._unproved: UnprovedError | None = None
        """The first. It stops nothing, but no flush succeeds after it."""
        self._ended = False
        self._accepts_until = float("inf")
        self._stream = _Stream(self)
        threading.Thread(target=self._run, name="braid-producer", daemon=True).start()

    def send(self, number: int | None, message: Message, future: AnyFuture) -> None:
        """Never waits, so that no later send can overtake it."""
        self._require_own_process()
        with self._lock:
            if not self._refusal and time.monotonic() > self._accepts_until:
                self._has_failures = True
                self._refusal = SendError("ABORTED", "sends kept coming for a whole deadline after close")
            if self._refusal:
                raise SendError(self._refusal.code, f"the producer has stopped: {self._refusal.details}", self._named)
            send = None
            try:
                number = self._next_number(number)
                until = self._clock.now() + _RESEND_SECONDS
                send = _Send(number, _encode(number, message), time.monotonic(), until, future, self._named)
                self._last_number = number
                self._unanswered[number] = send
                self._held_bytes += len(send.encoded) + _SEND_OVERHEAD_BYTES
                self._stream.add(send)
            except BaseException as e:
                if self._named or send:  # A later message would make this one look stored.
                    self._has_failures = True
                    self._refusal = SendError("INVALID_ARGUMENT", f"the send of number {number} raised {e!r}")
                raise

    def _require_own_process(self) -> None:
        if os.getpid() != self._process:
            raise RuntimeError("a producer does not survive a fork: make it in the process that uses it")

    def _next_number(self, given: int | None) -> int:
        if not self._named:  # By the clock, so that clones of this machine number their messages differently.
            return max(self._last_number + 1, (time.monotonic_ns() - self._born_nanos) // 1000)
        if not isinstance(given, int):
            raise TypeError(f"a number must be an int, not {type(given).__name__}")
        if not self._last_number < given < 1 << 63:
            raise ValueError(f"number {given} must be above {self._last_number}, and below 2**63")
        return given

    def has_room(self) -> bool:
        return self._held_bytes <= self._options.buffer_bytes

    def should_wait(self) -> bool:
        return not self.has_room() or self._starvation.owed_seconds() > 0

    def await_room(self) -> None:
        """A callback of a send does not wait, since its thread is the one that makes room.

        Opening a stream takes dozens of turns at the interpreter's lock. So a program that keeps that for long also
        waits a little for its receipts, or each turn would come only after another such stretch.
        """
        if self.should_wait() and not getattr(_this_thread, "in_callback", False):
            with self._lock:
                if seconds := self._starvation.owed_seconds():
                    self._answered.wait_for(lambda: not self._unanswered, seconds)
                    self._starvation.yielded_at = time.monotonic()
                self._answered.wait_for(self.has_room)

    def flush(self) -> None:
        self.await_answers()
        if self._unproved:
            raise self._unproved

    def await_answers(self) -> None:
        """Raises the SendError that has stopped it, if any."""
        self._require_own_process()
        if getattr(_this_thread, "in_callback", False):
            raise RuntimeError("a callback of a send cannot wait for a producer")
        with self._lock:
            last = self._last_number
            self._answered.wait_for(lambda: min([next(iter(self._unanswered), last + 1), *self._completing]) > last)
            if self._has_failures and self._refusal:
                raise self._refusal

    def begin_closing(self) -> None:
        """A send's callback may still send, but an endless chain of them must not keep it open."""
        self._accepts_until = min(self._accepts_until, time.monotonic() + self._options.deadline)

    def close_if_idle(self) -> bool:
        """In one step, so that no send is accepted and then dropped. Raises a SendError if any has ever failed."""
        self._require_own_process()
        with self._lock:
            if self._unanswered or self._completing:
                return False
            self.abort()
            self.flush()
            return True

    def abort(self) -> None:
        self._end(BraidError("ABORTED", "the producer was closed"))

    def _run(self) -> None:
        try:
            while not self._ended:
                try:
                    self._gateways.run("Produce", self._stream)
                finally:
                    with self._lock:
                        self._stream.close()
                        self._stream = _Stream(self)
                self._check_deadline()
                self._starvation.rest()
                self._gateways.back_off()
                self._starvation.tick()
        except BaseException as e:
            self._end(e if isinstance(e, BraidError) else BraidError("INTERNAL", repr(e)))

    def _oldest(self) -> _Send | None:
        with self._lock:
            return next(iter(self._unanswered.values()), None)

    def _is_overdue(self) -> bool:
        """The second test is for a machine that was suspended, while the cluster forgot its session."""
        oldest = self._oldest()
        return oldest is not None and (
            time.monotonic() - oldest.sent_at > self._options.deadline or self._clock.now() > oldest.resend_until
        )

    def _check_deadline(self) -> None:
        if self._is_overdue():
            why = self._gateways.trouble
            raise BraidError("DEADLINE_EXCEEDED", f"no receipt in {self._options.deadline} s, after {why}")

    def _settle(self, response: wire.ProduceResponse) -> None:
        outcomes: dict[int, Receipt | SendError] = {
            it.number: Receipt(it.id, Status(it.status)) for it in response.receipts
        }
        with self._lock:
            for number in response.unproved:
                why = f"the name has passed number {number}, and the cluster cannot prove that its message is stored"
                outcomes[number] = error = UnprovedError("ABORTED", why)
                self._unproved = self._unproved or error
            answered = [(self._claim(number), it) for number, it in outcomes.items() if number in self._unanswered]
        self._complete(answered)

    def _claim(self, number: int) -> _Send:
        """Only this thread may now complete it, and it is not sent again."""
        self._completing.add(number)
        return self._unanswered.pop(number)

    def _end(self, cause: BraidError) -> None:
        conflict = NumberConflictError(cause.code, cause.details, False)
        with self._lock:
            if self._ended:
                return
            self._ended = True
            self._has_failures |= bool(self._unanswered or self._completing)
            self._refusal = conflict if self._conflict >= 0 else self._refusal or SendError(cause.code, cause.details)
            self._stream.close()
            failed = [
                (it, conflict if it.number == self._conflict else SendError(cause.code, cause.details, it.maybe_stored))
                for it in map(self._claim, list(self._unanswered))
            ]
        self._complete(failed)

    def _complete(self, outcomes: Sequence[tuple[_Send, Receipt | SendError]]) -> None:
        """The futures come first, so that they are done when `flush` returns."""
        try:
            self._dispatch(lambda: _resolve(outcomes))
        finally:
            with self._lock:
                for send, _ in outcomes:
                    self._completing.remove(send.number)
                    self._held_bytes -= len(send.encoded) + _SEND_OVERHEAD_BYTES
                self._answered.notify_all()


def require_name(name: str) -> str:
    """Without this, a name that is None would make an unnamed producer, whose replays are stored again."""
    if not isinstance(name, str) or not 1 <= len(name) <= 255:
        raise ValueError(f"a producer's name has 1 to 255 characters, unlike {name!r}")
    return name


def _resolve(outcomes: Sequence[tuple[_Send, Receipt | SendError]]) -> None:
    escaped: BaseException | None = None
    was_in_callback, _this_thread.in_callback = getattr(_this_thread, "in_callback", False), True
    for send, outcome in outcomes:
        try:
            if isinstance(outcome, Receipt):
                send.future.set_result(outcome)
            else:
                send.future.set_exception(outcome)
                send.future.exception()  # Or asyncio would log it, though the caller may rely on `flush`.
        except (asyncio.InvalidStateError, concurrent.futures.InvalidStateError):
            pass
        except BaseException as e:  # Such as a callback's SystemExit. The other futures must still end.
            escaped = escaped or e
    _this_thread.in_callback = was_in_callback
    if escaped:
        raise escaped


def _encode(number: int, message: Message) -> bytes:
    request = wire.ProduceRequest()
    copy_message(message, request.records.add(number=number).message)
    encoded: bytes = request.SerializeToString()
    return encoded


class _Stream:
    """One call of Produce. It begins with its sender's oldest send that has no receipt."""

    def __init__(self, sender: Sender) -> None:
        self._sender = sender
        self._unsent = deque(sender._unanswered.values())
        self._changed = threading.Condition(sender._lock)
        self._stamp = b""
        self._progress_at = 0.0
        self._closed = sender._ended

    def add(self, send: _Send) -> None:
        self._unsent.append(send)
        self._changed.notify()

    def close(self) -> None:
        self._closed = True
        self._changed.notify()

    def requests(self) -> Iterator[bytes]:
        yield wire.ProduceRequest(open=self._sender._open).SerializeToString()
        while request := self._next_request():
            yield request

    def _next_request(self) -> bytes:
        """gRPC asks for one when it has written the last, so sends gather while HTTP/2 pushes back."""
        with self._changed:
            self._changed.wait_for(lambda: self._closed or (self._unsent and self._stamp))
            if self._closed or self._sender._is_overdue():
                return b""
            records: list[bytes] = []
            size = 0
            while self._unsent and len(records) < _REQUEST_RECORDS:
                size += len(self._unsent[0].encoded)
                if records and size > _REQUEST_BYTES:
                    break
                send = self._unsent.popleft()
                send.maybe_stored = True
                records.append(send.encoded)
            return b"".join([*records, self._stamp])

    def on_response(self, data: bytes) -> None:
        response, sender = wire.ProduceResponse.FromString(data), self._sender
        if response.HasField("binding"):
            sender._open.binding.CopyFrom(response.binding)
        if response.receipts or response.unproved or response.working or not self._stamp:
            self._progress_at = time.monotonic()
        with self._changed:
            if not self._stamp:
                self._changed.notify()
            self._stamp = wire.ProduceRequest(stamp=response.stamp).SerializeToString()
        if response.HasField("conflict"):
            sender._conflict = response.conflict
        if response.receipts or response.unproved:
            sender._gateways.failures, sender._silence = 0, _SILENCE_SECONDS
            sender._settle(response)

    def on_tick(self) -> None:
        sender, now = self._sender, time.monotonic()
        starved = sender._starvation.tick()
        self._progress_at = self._progress_at or now
        if self._closed:
            raise BraidError("ABORTED", "the producer was closed")
        sender._check_deadline()
        oldest = sender._oldest()
        if oldest and starved:  # That time was no silence of the gateway's. Some counts, so that a dead one is left.
            discounted = max(self._progress_at, oldest.sent_at) + starved - _STARVED_SECONDS
            self._progress_at = min(discounted, now)
        if oldest and now - max(self._progress_at, oldest.sent_at) > sender._silence:
            if self._stamp or sender._gateways.failures + 1 >= sender._gateways.count():  # The cluster may be slow.
                sender._silence = min(2 * sender._silence, _MOST_SILENCE_SECONDS)
            raise SilenceError("UNAVAILABLE", "the gateway gives no receipts")
