# waiting-key-stops-a-stream

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** N56.
- **Trigger:** one key has 5 MB of sends waiting, here because its log is at the topic's quota. The producer's buffer has 32 MiB.
- **Effect:** a send for a key in another log waits 60 s, and fails. 2 of 2.
- **Control:** 3 MB. It was saved in 0.15 s.
- **Cause:** the stream stops reading at 4 MiB (`ProduceStream.java:138`), and each new stream begins with the same records.
- **Fix:** let the client hold back a key that has too much unanswered. That needs a floor in the request, since a skipped number counts as stored.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/waiting-key-stops-a-stream).
