# cut-off-kafka-gateway

- Status: fixed
- Class: Stops
- Found by: a tester of the Kafka port, with the check's new timetable `kafka_cut`

## How it showed

kcat's gateway was cut off from the other nodes for 12 s, and not from kcat. With its timeouts at 1 s, kcat stayed there in two cuts of three, and sends waited 12.7 and 11.1 s. The Java client left in time.

## Cause

The node still answered ApiVersions. So after each timeout librdkafka connected again, counted the node as up, and asked it alone for metadata.

## Fix

`QuorumCheck` holds that answer until the node has reached a majority of the controller, and closes the connection after 5 s. A cut-off node now looks like [a frozen one](frozen-kafka-gateway.md).

## Cost

One more quorum read before a connection's first answer, which connections that come together share. A connection already needed one for its first Metadata or Produce.

## Test

`SequencesIT.aGatewayThatCannotReachTheOthersGreetsNoClient`, and `testing/check/run kafka_cut`.
