# kafka-port-names-another-host

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** the setting `kafka` in `settings.md`, and its help. It has no ID.
- **Trigger:** `--kafka HOST:PORT` has another host than `listen`.
- **Effect:** the node starts, and sends clients to an address where nothing listens. No record is stored. 2 of 2.
- **Control:** the same host.
- **Cause:** `Brokers.java:57` takes the advertised host, with the Kafka port's number.

## Fix

The port names its own host when the advertised one is another address of the same machine. Any other advertised host may be forwarded to the port, and is kept.

## What is left

A node does not know such hosts of the others, so its fallbacks are then wrong. A client must find the others in `bootstrap.servers`, which Java does by default only from 4.0.

## Cost

The port looks up whether the advertised host is this machine's. No format changed.

## Test

`BrokersIT.aPortOnAnotherHostNamesThatHost`, and [its script](../../testing/repro/gateways/kafka-port-names-another-host).
