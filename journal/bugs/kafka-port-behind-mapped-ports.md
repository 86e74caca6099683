# kafka-port-behind-mapped-ports

- Status: fixed
- Class: Stops
- Found by: a tester of fb4bf858 (a model)

## How it showed

A node is reached at other ports than it listens on, as with published ports or NodePorts. `advertised` names the native one, and Kafka's is mapped 3,000 above it. Native producers worked, and Kafka's stored nothing.

## Cause

`Brokers` named the advertised host with the port on which the node listens.

## Fix

A port that is at its usual distance from the node's own is taken to be mapped with it. That is also how a node names the others. A port with any other number is named as it is, so it need not be mapped.

## Cost

A node that maps only its native port must now give `kafka` another number. No format changed.

## Test

`BrokersIT.aNodeBehindMappedPortsNamesTheOutsideOne`, for both ports, and [its script](../../testing/repro/gateways/kafka-port-behind-mapped-ports).
