# heap-leak

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

280 bytes for each sale.

## Cause

Each sale of the soak cuts one producer's power, and its `Session` stayed on every node: for two hours on real sockets, and for ever in the simulator, which had no keepalive. A histogram of the heap over 1,000 sales showed that, in work that is not in this tree (d4f5477).

## Fix

Real nodes now break such a connection after 45 s ([vanished-producers](vanished-producers.md)), and so does the simulated network.

## Cost

None beyond that fix's.

## Test

`VanishedClientsTest`.
