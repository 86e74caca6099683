# kafka-client-learns-one-node

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** B14, G5.2, G5.3.
- **Trigger:** a Java producer (3.9.1, default settings, three bootstrap servers) starts with nothing to send, at a node where no Kafka client has looked up a topic since it started. That node is then killed.
- **Effect:** 2 and 6 producers of 12 failed every send for the two minutes watched, while the other nodes took writes. 2 of 2.
- **Control:** a topic has been looked up at each node.
- **Cause:** a node learns its fallbacks only from a topic's lookup (`Brokers.java:30`, `TopicLookup.java:103`). So it names only itself, and a client before 4.0 forgets its bootstrap servers.

## Fix

Each answer takes its fallbacks from the node's own metadata: first those that are up, and in other zones.

## Cost

An answer waits for one turn of the node's loop.

## Test

`BrokersIT.aClientWithNoTopicLearnsOfTheOtherNodes`, and [its script](../../testing/repro/gateways/kafka-client-learns-one-node).
