# dear-requests

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Map requests within the allowance delayed another topic by 10 s.

## Cause

Maps were made when a quorum read was answered, and that time was charged to no principal.

## Fix

That of [held-maps](held-maps.md): a map is made in its principal's turn.

## Cost

None beyond that fix's.

## Test

`DearRequestsIT`, on real processes and two cores; `HeldAnswersTest`.
