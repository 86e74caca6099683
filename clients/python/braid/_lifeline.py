"""Has Linux end this process when a pipe's last writer ends. That needs no interpreter's lock."""

import functools
import os
import signal
import sys
from collections.abc import Callable
from typing import BinaryIO

if sys.platform == "linux":
    import fcntl

    # Linux drops a SIGKILL for the first process of a PID namespace, as of a container. It delivers what is handled.
    _FIRST_PROCESS_SIGNAL = signal.SIGRTMAX - 4

    def admit_signal() -> None:
        """Call it on a thread that outlasts the calls. The program may have blocked the signal on all its own."""
        if os.getpid() == 1:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [_FIRST_PROCESS_SIGNAL])

    def arm(pipe: BinaryIO, is_armed: bool) -> None:
        if is_armed:
            fcntl.fcntl(pipe, fcntl.F_SETOWN, os.getpid())
            fcntl.fcntl(pipe, fcntl.F_SETSIG, _fatal_signal())
        fcntl.fcntl(pipe, fcntl.F_SETFL, os.O_ASYNC if is_armed else 0)

    def _fatal_signal() -> int:
        if os.getpid() != 1:
            return signal.SIGKILL
        _exit_installer()()  # Each time, since a program may set handlers for all signals.
        return _FIRST_PROCESS_SIGNAL

    @functools.cache
    def _exit_installer() -> Callable[[], object]:
        """A handler in Python would wait for the lock. So it is C's _exit, and the signal's number is the status."""
        import ctypes

        libc = ctypes.CDLL(None)
        return functools.partial(libc.signal, _FIRST_PROCESS_SIGNAL, libc._exit)

else:

    def admit_signal() -> None:
        pass

    def arm(pipe: BinaryIO, is_armed: bool) -> None:
        pass
