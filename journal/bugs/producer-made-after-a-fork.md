# producer-made-after-a-fork

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop. Shown** with grpcio 1.51.1, which `pyproject.toml` allows and Debian ships. It passed with 1.84.0.

- **Outside:** gRPC's threads and state belong to the process, and are not made safe for a fork while a thread is in a call (gRPC's `doc/fork_support.md`).
- **Code:** `_sender.py:110` refuses only the parent's own producer. `docs/python.md:33` says to make a producer after any fork, as if that were enough.
- **Effect:** a process with a producer forks four children, and each makes its own. They save 0 of 800 messages, and at their deadline blame the gateways.
- **Control:** spawned children save all 800.

## Fix

A child that was forked while its parent had a channel open gets a `RuntimeError` from the constructor of a producer or a worker, if its grpcio is older than 1.80. The error names the cause and three remedies.
gRPC turned its new fork support on by default after 1.78. Only 1.51.1 was at hand for this fix, so a version in between may be refused though it would have worked.

Closing every channel before a fork was rejected: a handler that forks would end its own worker's stream each time. Node has no such fork.

## Cost

Such a child is refused, even with a grpcio on which it might have worked.

## Test

`test_a_forked_child_saves_its_message_or_is_told_why_it_cannot`, in `clients/test`. [Its script](../../testing/repro/specs/producer-made-after-a-fork) now accepts that refusal.
