# no-new-connections

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

If a leader takes no new connections, a new producer waits for the whole fault, since relays dial on demand too.

## Cause

The detour needs a new connection too: `RelaySender.dial` opens its own on demand, and closes it when idle. Raft's old connections keep the node in the lead.

## Fix

Once its dial has failed, or gone unanswered for 300 ms, an `RelaySender` sends its window by the connection that the two nodes have already, as a follower and its leader always do. The answers come back the same way. It goes on dialling, and returns to a connection of its own when one is welcomed.

A first fix kept a spare connection open to each leader. It was undone because two cases of `SplittingTest` then failed. This one sends nothing until a dial has failed.

It is for writes. For workers and commands, [the node hands over its logs](no-new-connections-for-workers.md).

## Cost

While it lasts, relayed requests share a connection with Raft, at most 128 KB and one message for each principal, and are not served in their principal's turn. One more message between nodes.

## Test

`NoNewConnectionsTest`; `PromisesIT`, which runs `testing/check/run syn`.
