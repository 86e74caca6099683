# waiting-key-stops-a-stream

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** N56.
- **Trigger:** one key has 5 MB of sends waiting, here because its log is at the topic's quota. The producer's buffer has 32 MiB.
- **Effect:** a send for a key in another log waits 60 s, and fails. 2 of 2.
- **Control:** 3 MB. It was saved in 0.15 s.
- **Cause:** the stream stops reading at 4 MiB (`ProduceStream.java:138`), and each new stream begins with the same records.

## Fix

When a stream is full and has saved nothing for a second, the gateway sets its records aside (`NamedProducerCore.setAside`). Each waiting lane keeps its first record. The rest are dropped, as are later ones for the same range, and the stream reads on.
The floor stays below all that was dropped. When such a lane saves its record or is sealed, the stream ends with `UNAVAILABLE`, and the client sends again all that has no receipt. So every client gains, and the API is the same.

The first proposal was for the client to hold back a key. But a watermark covers a whole lane, so a lane-mate's later record would have passed the held ones. A larger limit would only have moved the stop.

**Cost:** while a lane waits, each new stream carries the client's whole buffer, and not 4 MiB. A lane that is slow but saves something every second still slows the whole stream.

## Test

`SetAsideTest`, and a test of each client in `clients/test`. In [its script](../../testing/repro/gateways/waiting-key-stops-a-stream) the other merchant's send is saved in 1.5 s.
