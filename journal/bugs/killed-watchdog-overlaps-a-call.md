# killed-watchdog-overlaps-a-call

- Status: open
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

## What has been fixed

- A `SIGHUP`, `SIGQUIT`, `SIGUSR1` or `SIGUSR2` to the process group ended the child, though the program handled it. The child now ignores them.
- A frozen child stopped its worker for good, after 532 calls, and `stop` had no effect: the pipe to it was full. It is now replaced after 5 s of that.

`clients/test` has a test of each.

## A fix

None was built. A third process could restart the child, and could be killed in its turn.

## Test

[Its script](../../testing/repro/gateways/killed-watchdog-overlaps-a-call).
