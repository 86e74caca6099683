# producer-made-after-a-fork

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop. Shown** with grpcio 1.51.1, which `pyproject.toml` allows and Debian ships. It passed with 1.84.0.

- **Outside:** gRPC's threads and state belong to the process, and are not made safe for a fork while a thread is in a call (gRPC's `doc/fork_support.md`).
- **Code:** `_sender.py:110` refuses only the parent's own producer. `docs/python.md:33` says to make a producer after any fork, as if that were enough.
- **Effect:** a process with a producer forks four children, and each makes its own. They save 0 of 800 messages, and at their deadline blame the gateways.
- **Control:** spawned children save all 800.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/specs/producer-made-after-a-fork).
