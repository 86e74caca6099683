# swapped-addresses

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

An idle producer never finds a cluster whose nodes have swapped addresses. Workers may not either.

Trigger: the cluster restarts while a producer is idle, and each node comes back at an address that another had, as when containers draw theirs from one pool in another order. Effect: the cluster is healthy and all the seeds are right, but every send of that producer fails at its deadline. A new producer works.

## Cause

`Links.onWelcome` abandons a link that the wrong node answers. But `Link.onFrame` has marked it as welcomed by then, so `Links.onLost` does not tell `Rediscovery`, and the seeds are never asked.

## Fix

A welcome from another node than the one dialled is no welcome, so the dial counts as failed and the seeds are asked. Workers use the same `Links`.

## Cost

None.

## Test

`SwappedAddressesIT`.
