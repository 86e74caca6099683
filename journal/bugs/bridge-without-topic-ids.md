# bridge-without-topic-ids

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

**Loss. Shown,** with a stand-in, and once with two real Kafka 2.7.2 clusters.

- **Outside:** a topic's ID is in Metadata only from version 10 (`MetadataResponse.json`; KIP-516, Kafka 2.8). The 4.4.0 client still works with older brokers, and gives the zero ID for all their topics (`Cluster.topicId`). Any other server that stops at version 9 is the same.
- **Code:** the ID is taken to differ between clusters (`KafkaTopic.java:23`, `67`), and is all that tells their groups apart (`Destination.java:32`).
- **Effect:** bridges into two such clusters join one group, `bridge.payments.AAAAAAAAAAAAAAAAAAAAAA.1`, and divide the topic. Of 5,000 messages, one cluster got 2,700 and the other 2,300 (2,900 and 2,100 on real Kafka). Neither bridge complained.
  Only read: a topic that is made again is not noticed either (`KafkaTopic.java:80`). `docs/bridge.md` names no oldest version of Kafka.
- **Control:** with Metadata 11, each cluster gets all 5,000.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/specs/bridge-without-topic-ids).
