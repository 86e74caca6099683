# one-gateway-is-believed-thrice

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

Python producers and workers end for good on one gateway's refusal, if the other gateways are out of reach for a few seconds.

It breaks D14, "one node's refusal never ends a client", and P6, by which `run` outlasts any outage.
It takes two faults. Node 3 lacks the newest rules, and the gRPC ports of nodes 1 and 2 refuse connections for 10 s.
All three workers and all three producers ended with `PERMISSION_DENIED`. None had ended before the cut. A cut of 3 s, on busy cores, ended none.
In the control, node 3 has the rules, and none ends. It was shown on a5a6928b.

## Cause

`_cluster.py:79` counts denials, and not the gateways that gave them. Each round adds one from the same gateway. `gateways.ts:95` does the same, but TypeScript was not run.

## Fix

Both clients keep the set of addresses that have denied them, and believe three, or all that are listed. A name, its IPv4 address and its IPv6 address count as one gateway.

**Cost:** a client that is rightly denied, and reaches fewer gateways than that, goes on trying and warning. A producer then fails at its deadline.

## Test

The test that one gateway's denial is not believed, for each client, in `clients/test`. [Its script](../../testing/repro/connectors/one-gateway-is-believed-thrice) passes.
