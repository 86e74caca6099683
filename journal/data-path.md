# The data path: frames, and who owns a buffer

A message in the sale cost 86 µs of CPU at 5e4459dc, where the hardware needs about 15 at the peak. Three nodes stopped at 0.56 million messages a second, on one busy thread each.
Two rounds of tuning gained under 10%, because every layer worked once for each message: a frame, a decoded object, an access check, a timer, an answer and a hand-over between threads.
A skeleton that works **once for each packet or entry, and treats a message as bytes,** took 24 to 32 µs. This page fixes what the parts must agree on, so that each can be rebuilt by itself.

## Frames

| frame | from, to | holds |
| --- | --- | --- |
| appends | a producer, a leader | all that the producer has for that node in one turn of its loop. The topic and whatever else is common stand once. Each append is its record, and the fields in which it differs from the one before. Named producers use the same frame |
| acknowledgements | a leader, a producer | a row for each run of a lane's appends. A named producer has a row for each outcome |
| relay | a producer, its relay | a node's ID, and a frame for that node |
| relayed | a relay and a leader, both ways | the frames of many clients, each behind its client's ID. The relay copies them, and does not decode them |

The first two are written by hand, and all four are read in place. A frame's bounds are checked once, before any of it takes effect. Refusals and all other frames remain records under `Codec`.
A client gets its acknowledgements and refusals in the order in which the leader decided them.

Records and log entries keep their bytes, so stored data needs no migration.

## Buffers

- A frame is a `byte[]`. Its sender never changes it after `Connection.send`, and its receiver owns the array that `onFrame` gives it. So the ports stay as they are, and the simulator runs the same cores.
  Pooled buffers with reference counts were the alternative. An array of 400 bytes costs tens of nanoseconds, against 12 µs for its packet, and a buffer that is reused too early would store one payment's bytes under another's number.
- A node that keeps part of a frame for longer than an entry takes must copy that part, or count the whole frame in its memory budget.
- A producer owns a record from `send` until its outcome is known. Each transmission copies it into a frame. The plan was a ring, but [an array for each record is as cheap](flat-producer.md).
- The network writes all that a turn of the loop has sent on a connection in one system call. A core that wants frames to share a packet sends them in one turn.
