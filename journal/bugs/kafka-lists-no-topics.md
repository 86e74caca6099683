# kafka-lists-no-topics

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

`kcat -L` succeeded, and said that a cluster with topics had none.

The same tester saw a node log "refused the Kafka client one with no name", for a Sarama that gives no name. It now says "(unnamed)".

## Cause

Kafka asks for all topics with a null list, or in version 0 an empty one. `TopicLookup` took both for a request that names none.

## Fix

It lists them, by `DescribeCluster` under the caller's principal, so the rules hide what they hide elsewhere.

A refusal would have been true too. But some producers list all topics as they start, as Sarama does by default, and would have stopped working.

## Cost

The list is from a node's own copy, as in Kafka, so it may lack a topic that is being created. Asking the controller would send it every producer of a fleet that starts.
With rules, a principal may list about 200 times a second at a node.

## Test

`KafkaBadInputIT.aListingHasTheTopicsThatItsCallerMaySee`, and [its script](../../testing/repro/user/kafka-lists-no-topics).
