# first-process-outlives-its-watchdogs

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A Python worker that is a container's first process is not killed when both its watchdogs are. If its gateway then fails too, another worker handles the same message during its call.

- **Promises:** D3; python.md: "If both are killed during a call, Linux kills your process too".
- **Trigger:** the worker has the ID 1 in its PID namespace. Both watchdogs and its gateway's node are killed, in a call that keeps the interpreter's lock.
- **Effect:** the other worker began the message while the first was alive, and in its call.
- **Control:** under a shell, the first worker had ended by then.

## Cause

Linux protects a namespace's first process. It drops a signal that has no handler, even `SIGKILL`, unless that is forced or comes from outside. The one that `F_SETSIG` asks for is neither.

## Fix

A signal that has a handler is delivered. So in PID 1 the pipe sends `SIGRTMAX-4`, whose handler is C's `_exit`, which needs no lock. The status is the signal's number, 60.
The handler is set again whenever the pipe is armed, and each worker's own thread unblocks the signal, since a first process often handles or blocks them all.

| option | why not |
| --- | --- |
| A handler in Python | It waits for the lock |
| That signal in every process | `SIGKILL` cannot be blocked or taken, and needs no `ctypes` |
| Refuse to run as PID 1, or ask for an init process | It is how most containers start |

## Cost

In PID 1, one signal, and one more system call for a call.

## Limits

A program defeats it by taking that signal with `sigwait`, or by setting a handler for it during a call. PID 1 inherits the twin of a child that was killed, and that stays a zombie unless the program reaps it.

## Test

[Its script](../../testing/repro/gateways/first-process-outlives-its-watchdogs). `clients/test` kills both watchdogs of a first process: a plain one, one that ignores the real-time signals, and one that blocks all signals.
