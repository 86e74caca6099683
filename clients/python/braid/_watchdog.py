"""A second process that vouches for this one's workers. A thread could not, while a handler keeps the lock."""

import contextlib
import itertools
import multiprocessing.spawn
import os
import pickle
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

from . import _vouchers
from ._cluster import Gateways, log

# A signal to the whole group or service leaves it running, since workers finish their calls before they stop.
_PROGRAM = f"""import sys
sys.path[:] = sys.argv[1:]
import signal
for it in signal.Signals:
    if it.name in ("SIGINT", "SIGTERM", "SIGHUP", "SIGQUIT", "SIGUSR1", "SIGUSR2"):
        signal.signal(it, signal.SIG_IGN)
from {_vouchers.__name__} import serve
serve()"""

_RESTART_SECONDS = 1

# One that reads nothing from a full pipe for so long is frozen. Its workers wait until then.
_FROZEN_MILLIS = 5_000

_Opening = tuple[Gateways, bytes]


class _Process:
    """One run of the watchdog."""

    def __init__(self) -> None:
        python = multiprocessing.spawn.get_executable()
        if not python or (getattr(sys, "frozen", False) and os.fsdecode(python) == sys.executable):
            raise OSError("this program has no interpreter to run")
        command = [python, "-c", _PROGRAM, *map(str, sys.path)]
        self._child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert self._child.stdin and self._child.stdout
        self.input, self._output = self._child.stdin, self._child.stdout
        self._streams: set[int] = set()
        if sys.platform != "win32":
            os.set_blocking(self.input.fileno(), False)

    def await_ready(self) -> None:
        if not any(line.endswith(_vouchers.READY) for line in self._output):
            self.close()
            raise OSError(f"it ended with status {self._child.returncode}")

    def tell(self, key: int, opening: _Opening, plan: _vouchers.Plan | None) -> None:
        data = pickle.dumps((key, None if key in self._streams else opening, plan))
        (self._streams.add if plan else self._streams.discard)(key)
        while data:
            data = data[self._write(data) :]

    def _write(self, data: bytes) -> int:
        for _ in range(_FROZEN_MILLIS):
            with contextlib.suppress(BlockingIOError):
                return os.write(self.input.fileno(), data)
            time.sleep(0.001)
        raise TimeoutError("it has stopped reading")

    def close(self) -> None:
        self._child.kill()
        self._child.wait()
        self.input.close()
        self._output.close()


class _Watchdog:
    """All of a process's workers share it. It runs while any of them does."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._process: _Process | None = None
        self._workers = 0
        self._restart_at = 0.0
        self.keys = itertools.count()

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with self._lock:
            if not self._process:
                try:
                    process = _Process()
                    process.await_ready()
                except OSError as e:
                    raise RuntimeError(
                        f"a worker needs a second Python process, which cannot start: {e}. If Python is embedded or"
                        " frozen, name an interpreter with multiprocessing.set_executable"
                    ) from e
                self._process = process
            self._workers += 1
        try:
            yield
        finally:
            with self._lock:
                self._workers -= 1
                if not self._workers:
                    self._close()

    def tell(self, key: int, opening: _Opening, plan: _vouchers.Plan | None) -> None:
        """No plan means that the stream is over. One that is lost comes again at the next tick."""
        with self._lock:
            try:
                if not self._process and self._workers and time.monotonic() >= self._restart_at:
                    self._restart_at = time.monotonic() + _RESTART_SECONDS
                    self._process = _Process()
                if self._process:
                    self._process.tell(key, opening, plan)
            except OSError as e:
                log.warning("the workers' watchdog has failed, and will be started again: %s", e)
                self._close()

    def _close(self) -> None:
        if self._process:
            self._process.close()
            self._process = None

    def on_forked(self) -> None:
        """The child must not keep its parent's watchdog alive."""
        if self._process:
            self._process.input.close()
        self._lock, self._process, self._workers = threading.Lock(), None, 0


watchdog = _Watchdog()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=watchdog.on_forked)
