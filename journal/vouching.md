# Vouching for a worker whose gateway has failed

## The problem

A gRPC worker's identity and leases lived in its gateway. When that stopped, leaders gave its slices away 2 s later, though the worker was alive and in a call ([the bug](bugs/gateway-restart-overlaps-calls.md)).

## Options

Only the last was built. The others were rejected by reading.

| option | why not |
| --- | --- |
| Only drain for longer | It does nothing for a kill, a freeze or a cut. A client sets its own timeout, so it could keep a node from stopping |
| Resume the worker at another gateway | That gateway would need the old one's grants and calls. Leaders order statuses by the sender's clock, and two gateways' clocks have no common origin |
| Give up a silent gateway sooner | A lease and the limit on silence are both 2 s. A shorter limit would repeat batches at every pause, and starve a slow link |
| Have other gateways say only that the worker is alive | Chosen |

## The design

A leader already keeps a slice with a worker that it still hears from. So a `Voucher` sends a status under the worker's ID, with a stamp that is older than any other. It moves the time at which the worker was last heard, and nothing else.
A false alarm is harmless, so the client can begin after 600 ms of doubt, while it keeps its stream. It asks two gateways at once, since there is no time to try them in turn.

A voucher takes the list of nodes from its own node. Fetching a map needs the controller, whose leader may be the node that failed.
A gateway that is cut off from its peers still answers its client. So its answers say when a lease is overdue, and the client takes that as doubt too.

A gateway used to return the slices of a silent client at once. That client may only be cut off from this gateway, so those with open batches now lapse.

## What it does not cover

- The call's result is lost with its stream, so the batch comes again, after the call has ended.
- A worker that reaches no gateway within the lease has failed, as a Java worker has that reaches no node.
- A voucher dials every node. That was tried on three nodes, and not on hundreds.
