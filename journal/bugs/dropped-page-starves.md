# dropped-page-starves

- Status: fixed
- Class: Delays
- Found by: the simulator, seed 920924 at d0295b14

## How it showed

An idle worker with a buffer of 256 KB read a backlog at about five messages a second. The backlog had 342 small messages and then one of 1 MB.

## Cause

The leader sizes a read from disk by the bytes per offset that the slice's last read found. After small messages it asked for many offsets, and
the page ran into the large message. That page fits only an empty buffer, so the worker dropped it, kept room, and asked again.
By then the estimate was large, so the leader sent one small message, and then the large page again, while the worker still held that message.

## Fix

A page that a worker asks for again is read to where it had ended (`BacklogReader.read`). That read stops after about a page for each slice.

Ending a page before a very large message was considered. It leaves the same delay for a run of 50 KB messages, which the test also has.

## Cost

None for a worker that drops no page.

## Test

`DroppedPageTest`. Its 300 small messages are 1.5 s of work. They took 8.1 to 15.6 s, and must take under 3.5 s.
