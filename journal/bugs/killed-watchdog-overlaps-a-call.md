# killed-watchdog-overlaps-a-call

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A Python worker's child process is killed during a call that keeps the interpreter's lock. If its gateway then fails too, another worker handles the same message during that call.

- **Promises:** D3; grpc.md: "A call that is under way keeps its messages".
- **Trigger:** both faults, within one such call.
- **Effect:** the other worker began about 2 s after the gateway's node was killed, with 14 s of the call left.
- **Control:** with the child alive, no call overlapped.

## Cause

Only the child vouches, and only the parent can start another, for which it needs the lock.

A call could also begin just after the child had died, with none running.

## Fix

- The child forks a twin. Each gets every plan through a pipe of its own, and each vouches. So either may be killed or frozen, and both are replaced once the lock is free.
- If both end during a call, Linux kills the worker's process. They hold a pipe open, and its closing sends `SIGKILL` (`F_SETSIG`), which needs no lock; [PID 1 needs another signal](first-process-outlives-its-watchdogs.md). The worker has then failed, and no call of its own overlaps the next.
- No call begins until one of them has been told. If none is left and none can start, `run` raises `RuntimeError`.
- Both ignore `SIGHUP`, `SIGQUIT`, `SIGUSR1` and `SIGUSR2`, which a program may handle. One that has not run for 2 s [is replaced](frozen-watchdog-is-not-replaced.md).

| option | why not |
| --- | --- |
| A third process restarts the child | It could be killed in its turn, and a plan on its way through it would be lost |
| Kill the worker as soon as one child ends | It would end a sound program for one kill, and do nothing for a freeze |
| Kill it only if the lock is held | Any call may take the lock at the next moment, and nothing in the process could then act |

## Cost

One more process. A starved call has four vouchers, where it had two. A program that kills all its descendants with `SIGKILL`, during a call, kills itself.

## Limits

A worker has failed if neither can run, as if it were paused itself. That is so if both are frozen, or one is frozen and the other killed; on macOS also if both are killed; and on Windows, which has no twin, if the one is. Only Linux was tested.

## Test

[Its script](../../testing/repro/gateways/killed-watchdog-overlaps-a-call). `clients/test` kills and freezes each of the two in a call that keeps the lock, and kills both.
