# bridge-cut-from-kafka-keeps-slices

- Status: fixed
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** G9.5.
- **Trigger:** one of two bridges loses its route to Kafka.
- **Effect:** half of the topic waits for up to 102 s, while the other bridge is idle. About 10 s after the hand-over, the slices go back to the failing bridge. 2 of 2.
- **Control:** that bridge is killed. The longest wait was 2.1 s.
- **Cause,** by reading: a send takes 20 s to fail, and without metadata it blocks the worker's thread for 5 s (`Bridge.java:79`). A failing worker is tried again after 10 s (`CallOutcomes.java:42`).

## Fix

When Kafka has answered neither a send nor a question for 3 s, `KafkaSilence` pauses the worker and fails its calls, so that its slices go back. It resumes at the next answer.
Twice the last question's round trip is added to the 3 s, so that a slow Kafka does not have every send repeated for ever.

A bridge that reaches some of Kafka's brokers is not paused, and waits for its sends to the others to fail.

## Cost

After a pause of Kafka's of over 3 s, the messages in flight may be repeated.

## Test

`BridgeIT.aBridgeThatKafkaDoesNotAnswerGivesUpItsSlices`, and [its script](../../testing/repro/gateways/bridge-cut-from-kafka-keeps-slices).
