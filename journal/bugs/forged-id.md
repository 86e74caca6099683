# forged-id

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A producer can forge another's ID in 2⁵⁷ hashes.

## Cause

An ID is 63 bits of a hash that anyone can compute, so a producer can search for a secret with the ID of any of thousands of others.

## Fix

None yet. These were weighed.

- **More rounds** raise the cost of each connection as much as that of a forgery, and a node pays it for anyone with a right.
- **Remembering each ID's whole digest** protects a producer only on the nodes that it has connected to since they started.
- **A keyed hash,** with a secret of the cluster's, would make each guess a request. But a producer could then learn its ID only from a node, and it numbers its sends before it has reached one.
- **IDs of 128 bits** would do. That changes records, deduplication rows, checkpoints, `MessageId` and every ledger's table.

## Cost

None yet.

## Test

Cannot be tested: a forgery takes about 2⁵⁷ hashes, which is months of a graphics card.
