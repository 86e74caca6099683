# one-nodes-rules-fail-kafka-sends

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

One node with old rules gives Kafka producers a final "not authorized", even for records that are stored.

It breaks D14, "one node's refusal never ends a client", and B15, by which a refusal in a failover is retryable.
Node 3 lacks the newest rule, as in a rollout or after a faulty file. Twelve idempotent producers use node 1, with TLS. Its last answers are lost, and it is killed.
With librdkafka 2.0.2, 605 of 780 sends failed with `TOPIC_AUTHORIZATION_FAILED`, and 40 of those were stored. With 2.14.1, 578 failed, and 28 were stored.
With 2.14.1, two sends failed before the kill, though node 3 was not a bootstrap server. Nothing acknowledged was lost, and nothing was stored twice.
In the control, node 3 has the rule, and both versions saved all 780. It was shown on a5a6928b.

## Cause

By reading: a gateway's only seed is its own node. `Call.java:164` counts refusals, and not nodes, so it believes the same node's third.
`TopicLookup.java:107` and `TopicWriter.java:185` turn that into an error that Kafka's clients do not retry.

## Fix

`SecondOpinion` puts the same request to up to four other nodes. A denial is passed on only once three nodes, or a majority, have given it. Otherwise the port hangs up.

## Cost

A denial takes more calls, each with its audit line. A token that one node does not know still fails SASL there.

## Test

`StaleRulesIT`, and [its script](../../testing/repro/connectors/one-nodes-rules-fail-kafka-sends).

The script now gives no verdict, on 0.2.0 or 0.3.0: its first records are not answered in 40 s. Its control passes.
Node 3 logs that it refuses the other nodes' clients by its own rules (`ForwardedAuthorizer`), so the likely cause is that its lanes save nothing. The script needs a topic that node 3 does not lead.
