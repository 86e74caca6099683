# bridge-to-a-recreated-topic

- Status: fixed
- Class: Wrong answers
- Found by: its author, and then an independent review

## How it showed

Kafka's topic was deleted and made again under a running bridge. That bridge went on in the new topic, and the next one to start copied everything from the beginning, behind those records.
So first copies were out of order, and [the guide's reader](../../docs/bridge.md#what-it-promises) would have dropped 2,300 messages of 7,300.

## Cause

A bridge read the topic's ID only when it started, and Kafka's producer follows a name to its new topic.

## Fix

A bridge asks for the ID each second, and ends if it has changed. It may have written by then. So a bridge also starts no new group on a topic that has been written to, while Braid has a group for another topic of that name.

Kafka's producer cannot be tied to one ID. A bridge that is frozen throughout may still write when it wakes, and the guide's reader would then have dropped the older messages. So each record has the topic's ID in `braid-destination`, and that reader passes over any with another.

## Cost

One request a second to Kafka. A bridge to a second Kafka cluster needs an empty topic there, if the name is the same.

## Test

`BridgeIT.aTopicThatIsMadeAgainGetsNoOlderMessageBehindANewerOne` and `BridgeIT.theGuidesReaderPassesOverWhatWasMeantForADeletedTopic`, with `-Dbraid.slow=true`.
