# kafka-port-names-another-host

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promise:** the setting `kafka` in `settings.md`, and its help. It has no ID.
- **Trigger:** `--kafka HOST:PORT` has another host than `listen`.
- **Effect:** the node starts, and sends clients to an address where nothing listens. No record is stored. 2 of 2.
- **Control:** the same host.
- **Cause:** `Brokers.java:57` takes the advertised host, with the Kafka port's number.
- **Fix:** advertise that host, or refuse the setting.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/kafka-port-names-another-host).
