"""Two more processes that vouch for this one's workers. A thread could not, while a handler keeps the lock.

Nor could it replace a process then, so each of the two is told everything, and does all the work.
"""

import contextlib
import itertools
import math
import multiprocessing.spawn
import os
import pickle
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from typing import BinaryIO

from . import _lifeline, _vouchers
from ._cluster import Gateways, log

# A signal to the whole group or service leaves it running, since workers finish their calls before they stop.
# It forks before it imports gRPC. The twin reads its plans from the second pipe.
_PROGRAM = f"""import sys
worker, second = map(int, sys.argv[1:3])
sys.path[:] = sys.argv[3:]
import os, signal
for it in signal.Signals:
    if it.name in ("SIGINT", "SIGTERM", "SIGHUP", "SIGQUIT", "SIGUSR1", "SIGUSR2"):
        signal.signal(it, signal.SIG_IGN)
twin = 0
if sys.platform != "win32":
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    if not (twin := os.fork()):
        os.dup2(second, 0)
    os.close(second)
from {_vouchers.__name__} import serve
serve(worker, twin)"""

_RESTART_SECONDS = 1
_START_MILLIS = 60_000
_EXIT_SECONDS = 1

# One that has not run for a whole lease is frozen. So is one that leaves its pipe full, while its workers wait.
_FROZEN_MILLIS = 2_000

_Opening = tuple[Gateways, bytes]


def _pipe() -> tuple[BinaryIO, BinaryIO]:
    reading, writing = os.pipe()
    return open(reading, "rb", buffering=0), open(writing, "wb", buffering=0)


def _write(pipe: BinaryIO, data: bytes) -> None:
    waited = 0
    while data:
        try:
            data = data[os.write(pipe.fileno(), data) :]
        except BlockingIOError:
            if (waited := waited + 1) > _FROZEN_MILLIS:
                raise TimeoutError("it has stopped reading") from None
            time.sleep(0.001)


class _Process:
    """One run of the watchdog: a child, and its twin."""

    def __init__(self) -> None:
        python = multiprocessing.spawn.get_executable()
        if not python or (getattr(sys, "frozen", False) and os.fsdecode(python) == sys.executable):
            raise OSError("this program has no interpreter to run")
        (first, to_first), (second, to_second), (self._lifeline, held) = _pipe(), _pipe(), _pipe()
        self._inputs = [to_first] if sys.platform == "win32" else [to_first, to_second]
        self._listening = self._inputs.copy()
        with first, second, held:
            command = [python, "-c", _PROGRAM, *map(str, [os.getpid(), second.fileno(), *sys.path])]
            passed = [] if sys.platform == "win32" else [second.fileno(), held.fileno()]
            self._child = subprocess.Popen(command, stdin=first, stdout=subprocess.PIPE, bufsize=0, pass_fds=passed)
        self._streams: set[int] = set()
        self._is_armed = False
        self._ran_at: dict[BinaryIO, float] = {}
        assert self._child.stdout
        self._beats = self._child.stdout
        if sys.platform != "win32":
            for it in *self._inputs, self._beats:
                os.set_blocking(it.fileno(), False)
        self._await_ready()

    def _await_ready(self) -> None:
        for _ in range(_START_MILLIS):
            if not self._hear():
                break
            if len(self._ran_at) == len(self._inputs):
                return
            time.sleep(0.001)
        self.close()
        raise OSError(f"it never got ready, and ended with status {self._child.returncode}")

    def _hear(self) -> bool:
        """False once both have ended."""
        said: bytes | None = self._beats.read(1 << 20)
        self._ran_at.update((self._inputs[int(it)], float(at)) for it, at in _vouchers.BEAT.findall(said or b""))
        return said != b""

    def _sound(self) -> list[BinaryIO]:
        """Those that listen and have run lately, however long this process has been kept from asking."""
        since = -math.inf if sys.platform == "win32" else time.monotonic() - _FROZEN_MILLIS / 1000
        if min(self._ran_at.values()) < since:
            self._hear()
        return [it for it in self._listening if self._ran_at[it] >= since]

    def arm(self, is_in_a_call: bool) -> None:
        """Has Linux kill this process if both of those end during a call, whose messages may then go to another."""
        if is_in_a_call != self._is_armed:
            self._is_armed = is_in_a_call
            _lifeline.arm(self._lifeline, is_in_a_call)

    def tell(self, key: int, opening: _Opening, plan: _vouchers.Plan | None) -> None:
        """It forgets one of the two that does not listen."""
        data = pickle.dumps((key, None if key in self._streams else opening, plan))
        (self._streams.add if plan else self._streams.discard)(key)
        for pipe in self._listening.copy():
            try:
                _write(pipe, data)
            except OSError as e:
                log.warning("the workers' watchdog has failed, and will be started again: %s", e)
                self._listening.remove(pipe)

    def is_whole(self) -> bool:
        return self._sound() == self._inputs

    def listens(self) -> bool:
        return bool(self._sound())

    def close(self) -> None:
        self.arm(False)
        self.close_pipes()
        try:
            self._child.wait(_EXIT_SECONDS)
        except subprocess.TimeoutExpired:
            self._child.kill()
            self._child.wait()

    def close_pipes(self) -> None:
        for it in *self._inputs, self._lifeline, self._beats:
            it.close()


class _Watchdog:
    """All of a process's workers share it. It runs while any of them does."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._process: _Process | None = None
        self._plans: dict[int, tuple[_Opening, _vouchers.Plan]] = {}
        self._workers = 0
        self._restart_at = 0.0
        self._failure: OSError | None = None
        self.keys = itertools.count()

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        _lifeline.admit_signal()
        with self._lock:
            if not self._is_listening():
                self._restart()
            self.require()
            self._workers += 1
        try:
            yield
        finally:
            with self._lock:
                self._workers -= 1
                if not self._workers and self._process:
                    self._process.close()
                    self._process, self._plans = None, {}

    def require(self) -> None:
        if self._failure:
            raise RuntimeError(
                f"a worker needs a second Python process, which cannot start: {self._failure}. If Python is embedded"
                " or frozen, name an interpreter with multiprocessing.set_executable"
            ) from self._failure

    def tell(self, key: int, opening: _Opening, plan: _vouchers.Plan | None) -> bool:
        """No plan means that the stream is over. Says whether any process has been told."""
        with self._lock:
            if not self._process:
                return False
            self._plans.pop(key, None)
            if plan:
                self._plans[key] = opening, plan
            self._process.arm(self._is_in_a_call())
            self._process.tell(key, opening, plan)
            self._mend()
            return self._is_listening()

    def mend(self) -> None:
        """For a worker that has no stream, and so nothing to tell."""
        with self._lock:
            self._mend()

    def _mend(self) -> None:
        if self._process and not self._process.is_whole():
            is_urgent = not (self._is_listening() or self._failure)
            if is_urgent or time.monotonic() >= self._restart_at:
                self._restart()

    def _is_in_a_call(self) -> bool:
        return any(plan.end for _, plan in self._plans.values())

    def _is_listening(self) -> bool:
        return self._process is not None and self._process.listens()

    def _restart(self) -> None:
        """What is left of the old run vouches until the new one is ready."""
        try:
            new = _Process()
        except OSError as e:
            self._restart_at = time.monotonic() + _RESTART_SECONDS
            self._failure = None if self._is_listening() else e
            return
        old, self._process, self._failure = self._process, new, None
        new.arm(self._is_in_a_call())
        for key, (opening, plan) in self._plans.items():
            new.tell(key, opening, plan)
        if old:
            old.close()

    def on_forked(self) -> None:
        """The child must not keep its parent's watchdog alive."""
        if self._process:
            self._process.close_pipes()
        self._lock, self._process, self._plans, self._workers = threading.Lock(), None, {}, 0


watchdog = _Watchdog()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=watchdog.on_forked)
