# pledge-leftovers

- Status: fixed
- Class: Loss
- Found by: a tester's attack on the fix of [replaced-holder](replaced-holder.md). [The pledge](restart-beside-an-outage.md) brought it

## How it showed

On three nodes, each case begins with C cut off for 6 s, so that A and B pledge against it. Each lost acknowledged messages.

- `suspended`: B's machine is suspended, and replaced. It wakes beside an old copy of A.
- `holder`: B is cut off, and a copy of it starts elsewhere, with B's address. An old copy of A then meets the original.
- `pledger`: the same is done to A, and the original is truly vouched for.
- `both`: A and B are cut off from each other, and each side starts a copy of the other, with its address. No disk is lost.
- `moved`: a copy of B starts at another address, and A starts twice on one old copy.

## Cause

The pledge assumes that one process runs at an address, and that a holder's monotonic clock runs. Without a pledge, neither is needed.

## Fix

The pledge was undone before it landed, and [a later one](../pledges.md) is held by the controller.

## Cost

That stop.

## Test

`CopiesBesideAnOutageIT`.
