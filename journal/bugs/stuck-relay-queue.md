# stuck-relay-queue

- Status: fixed
- Class: Stops
- Found by: the seeds, after the fix of [no-new-connections](no-new-connections.md), which had just brought it

## How it showed

After a node came back at another address, a relay refused every send for it, as "not keeping up", though it was idle.

## Cause

When a detour began or ended, the relay forgot what was in flight, but did not send what was queued. Only an answer moves the queue, and a queue that is a second old refuses all that could bring one.

## Fix

Whenever the way changes, the queue goes the new way at once, or is dropped if there is none.

## Cost

None.

## Test

`NoNewConnectionsTest.whatARelayHadQueuedTakesTheDetour`, which fails without the fix. Seeds 422, 445, 816 and 1951 of its commit first showed it.
