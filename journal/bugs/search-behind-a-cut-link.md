# search-behind-a-cut-link

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** G5.2, B14, B15, P6.
- **Trigger:** the link between a lane's leader and one other node is cut, and sends go round it. Unnamed producers then lose their receipts as the lane splits, and connect again.
- **Effect:** 4 to 6 producers of 12 wait 60 s, and stop with `DEADLINE_EXCEEDED`. All their messages were stored. 3 of 3.
- **Control:** no cut. All were answered in 3.3 s.
- **Cause:** the search cannot go round the cut. Its only seed is its own node (`GatewayPorts.java:34`), and its calls end before a tunnel is tried (`LaneSearch.java:43`, `Call.java:24,97`). It gives up only after 128 calls (`LaneSearch.java:130`). Meanwhile `working` keeps the client there (`ProduceStream.java:196`).

## Fix

A gateway's calls share a memory of the nodes that were silent (`SilentNodes`). The next call to such a node goes through a tunnel at once. A stream says `working` only if its search has had an answer within 2 s.

## Cost

Calls to a node that was silent take an extra hop, until that is forgotten.

## Test

`SilentNodesTest`. In [its script](../../testing/repro/gateways/search-behind-a-cut-link) no producer stops. Ten were answered in 1.8 s, and the two behind the cut in 5.9 s, which includes the time for which the script drops all receipts.
