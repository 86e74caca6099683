# bridge-cut-from-kafka-keeps-slices

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** G9.5.
- **Trigger:** one of two bridges loses its route to Kafka.
- **Effect:** half of the topic waits for up to 102 s, while the other bridge is idle. About 10 s after the hand-over, the slices go back to the failing bridge. 2 of 2.
- **Control:** that bridge is killed. The longest wait was 2.1 s.
- **Cause,** by reading: a send takes 20 s to fail, and without metadata it blocks the worker's thread for 5 s (`Bridge.java:79`). A failing worker is tried again after 10 s (`CallOutcomes.java:42`).
- **Fix:** pause the worker while `KafkaTopic.watch` gets no answer.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/bridge-cut-from-kafka-keeps-slices).
