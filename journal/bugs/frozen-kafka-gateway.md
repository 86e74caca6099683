# frozen-kafka-gateway

- Status: open
- Class: Delays
- Found by: the check's timetable `kafka`
- Summary: A Kafka producer leaves a frozen node only at its own timeouts. By default those are 30 s or more
- Fix: argued

## How it showed

With its timeouts at 1 s, one of kcat's sends waited 5.008 s when its gateway froze. The machine stalled for 1.1 s of that. In the run's three other freezes the longest wait was 3.2 s.

A later run had [the read-back](cloned-kafka-producer.md), and four cores of a busy machine. In it 1,174 of kcat's sends waited over 5 s: up to 13.0 and 12.5 s after two freezes, and 7.7 and 6.1 s after two kills. The machine stalled for 1.7 to 3.2 s of each. The Java client waited at most 2.5 s.
Those waits were not traced. They seem to be kcat's way back to a node, and not searches: the late records reached workers only as they were acknowledged, and no Produce request timed out at a node that was running.

On fe41a500, at a load of about 80 on 32 cores, 2,072 sends waited over 5 s. One of kcat's waited 33.6 s, across two freezes and a kill, with 12.1 s of stalls. It was stored only at the end, though every node was up for 4 to 7 s after each fault.
kcat's log shows one Produce timeout in that time, at the frozen node, and no node logged a failed search. The cause was not found.

In `kafka_python`, on three cores, 535 sends waited over 5 s, and up to 10.7 s, around one of two freezes. The machine stalled for nearly 4 s, and a request timed out just before the freeze.
The client then met timeouts for its batch, its metadata and its new connection, all at the frozen node.

## Cause

A Kafka client leaves a silent node only at its own timeouts, and may meet several in turn. kcat's log shows 1.5 s for its batch, and then 1 s for its metadata, which it had asked of the same node.
It then dialled that node again. The rest was not traced. With default timeouts the wait is 30 s or more.

## Fix

The waits after kills, and across faults, fit [a backoff that is now fixed](dead-nodes-backoff-delays-librdkafka.md). With timeouts of 1 s, one run since on five cores had no wait over 4.1 s at a freeze.

The client's timeouts remain. A frozen node can tell its clients nothing, and Kafka's protocol lets no other node speak first.

## Test

`FrozenGatewayIT` is marked. It freezes the gateway of a Java client that has default timeouts. Its control freezes another node, and is answered within 5 s. It judges real time, so CI leaves it out.
With timeouts of 1 s, the wait depends on which node the client asks. `testing/check/run kafka` shows that in some runs, as B14.
