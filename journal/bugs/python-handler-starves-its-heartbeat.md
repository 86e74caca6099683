# python-handler-starves-its-heartbeat

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop.** A handler spends 3 to 4 s in one native call that keeps the interpreter's lock. It returns normally, but its batch comes again without end: 20 messages were handled 120 times, and in the other run 200, and none was committed. Nothing is logged at the default level. Sleeping passes, and so did 48 threads of plain Python.
- *Promise:* python.md, the handler "may block", for up to 30 s. Only TypeScript documents such a limit, and warns of it.
- *Cause:* heartbeats come from a Python thread (`_member.py:123-130`). Each response resets the count of failures (`:108`), so `_cluster.py:84` never warns.
- *Right:* commit it; or state the limit, and warn.
- *Kind:* a heartbeat that shares a lock with the work.

## Fix

A Python worker has gRPC send an HTTP/2 ping every 400 ms. gRPC's own threads do that, without the interpreter's lock. A gateway counts any bytes on a connection that has only one stream as word from its client.
A process that is paused or cut off sends no pings, and is given up after 2 s as before. The client does not count the time for which it was blocked as its gateway's silence.

An old grpcio reads a ping's answer only every 5 s while no Python thread runs. So the package sets `GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS`, unless it is set.

**Cost:** a worker whose interpreter is blocked for good keeps its messages until its `handler_timeout`, like one whose handler hangs. It needs a new client and a new gateway, with no HTTP/2 proxy between them.
Node runs HTTP/2 on its event loop, so TypeScript keeps its documented limit of 2 s.

## Test

`test_a_handler_may_keep_the_interpreters_lock_for_longer_than_a_lease`, in `clients/test`. [Its script](../../testing/repro/reports/python-handler-starves-its-heartbeat.sh) passes.
