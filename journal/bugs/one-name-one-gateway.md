# one-name-one-gateway

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop. Shown** for Python, and once by hand for TypeScript.

- **Outside:** gRPC's default policy, `pick_first`, takes a name's first address that connects. It shuffles them only if asked (gRFC A62).
- **Code:** the clients take turns only among the listed names (`_cluster.py:66`, `117`; `gateways.ts:64-65`). Yet `docs/install.md:78` says that Braid tries every address of a name, and the chart's notes give clients one name, which includes nodes that are not ready (`service.yaml:9`).
- **Effect:** the first of a name's three nodes is cut off from its peers. None of 10 producers saves a message in 30 s, with grpcio 1.51.1, grpcio 1.84.0 or grpc-js. With 1.51.1 a frozen node does the same.
  The name was in a hosts file. A resolver that shuffles its answers would turn the stop into a delay.
- **Controls:** with the three addresses, all 10 save within 2.2 s. The Java client passes with the one name.

## Fix

The clients look each name up in the background, and take its addresses in turn after the first try. TLS still checks the name.

## Cost

It takes the new client, and no new format.

## Test

`clients/test` runs "every address of a name is tried", in both languages. See also [its script](../../testing/repro/specs/one-name-one-gateway).
