# late-kafka-commit-wins

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A Kafka consumer's commit that a cut link has held up replaces the later ones, when the link heals. If the consumer has gone back since, its next start skips messages in silence. Otherwise it reads some again.

- **Promises:** H23: "One that arrives late changes nothing."
- **Trigger:** confluent_kafka is 10 ms from the nodes, with the guide's settings. Its link to its coordinator is cut as it commits 90. It hangs up, and commits 90 and then 20 through another node. Both are answered.
- **Effect:** after the link had healed, the group stood at 90.
- **Control:** the node is frozen, and no link is cut. The group stood at 20.

## Cause

Found by reading. `GroupOffsets.commit` learns the cursor's grant when the request reaches the port. So it fences a delay behind the port, and none before it.
A node that wakes reads the request and the hang-up together, and drops both. But after a cut, TCP sends the request again by itself, and the hang-up can follow a round trip later. Two calls between nodes take less.

## Fix

A request has no time or sequence of its own. So a connection keeps the grants of its last commit or fetch of offsets (`SeenGrants`). If the group has moved since, or the connection has seen none, the commit changes nothing, and gets `COORDINATOR_LOAD_IN_PROGRESS`.
Only a client that is still there sends it again. The grants that it was shown count only from the next answer at which no request is waiting to be read, since one may be as old.

At first they were dropped if one was waiting. Sarama fetches on the same connection, so one always was, and its commits were refused for ever, in silence. A run under faults showed that as 28,134 repeats.

## Cost

A connection's first commit may take a second round trip, and an asynchronous one is then reported as a retriable failure. Each commit makes a third call to its log. Two late commits that reach a node apart, and both before the hang-up, still pass as a request and its retry.

## Test

`ConsumerPortIT.aCommitThatMayBeLateChangesNothingUntilItIsSentAgain`, and [its script](../../testing/repro/gateways/late-kafka-commit-wins).
