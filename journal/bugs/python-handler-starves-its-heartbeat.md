# python-handler-starves-its-heartbeat

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop.** A handler spends 3 to 4 s in one native call that keeps the interpreter's lock. It returns normally, but its batch comes again without end: 20 messages were handled 120 times, and in the other run 200, and none was committed. Nothing is logged at the default level. Sleeping passes, and so did 48 threads of plain Python.
- *Promise:* python.md, the handler "may block", for up to 30 s. Only TypeScript documents such a limit, and warns of it.
- *Cause:* heartbeats come from a Python thread (`_member.py:123-130`). Each response resets the count of failures (`:108`), so `_cluster.py:84` never warns.
- *Right:* commit it; or state the limit, and warn.
- *Kind:* a heartbeat that shares a lock with the work.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet. The worker logs a warning when its interpreter has been blocked for over 2 s.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/reports/python-handler-starves-its-heartbeat.sh).
