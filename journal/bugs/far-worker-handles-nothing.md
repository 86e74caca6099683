# far-worker-handles-nothing

- Status: open
- Class: Stops
- Found by: a tester (a model)
- Summary: A gRPC worker whose round trip to every gateway is over 1.5 s handles nothing. Its messages go to other workers, if there are any
- Fix: argued

## How it showed

A gRPC worker whose round trip to every gateway is over 1.5 s begins no call, so a group with no other worker stops until the link is quicker.

- **Promises:** P5.
- **Trigger:** a proxy delays a Python worker's link by 0.8 s each way.
- **Effect:** it handled nothing for the 40 s that this lasted, and then everything, once. Its log names the round trip.
- **It does not show on a5a6928b,** where the same worker handled all within 7 s.

It is what remains of [renewed-batch-never-times-out](renewed-batch-never-times-out.md) and [uncalled-message-is-blamed](uncalled-message-is-blamed.md).

## Cause

A batch must begin within its lease of 2 s, less the 0.5 s that `ConsumeStream.VOUCHING_NANOS` leaves for another gateway to vouch. That counts from the worker's last request, so a whole round trip must fit in it.

## Fix

None was built. Giving back the 0.5 s would let a call begin too late for any voucher, and overlap another's if its gateway were cut off. A real fix needs longer leases for such a worker.

## Test

[Its script](../../testing/repro/gateways/far-worker-handles-nothing).
