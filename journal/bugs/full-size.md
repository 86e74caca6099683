# full-size

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

In the first run at full size, 1.2% of sends timed out. In a later one, 5e4459dc fell behind in its first second, and other keys' p99 reached a minute.

## Cause

See [the earlier record](../scale.md), and [the collapse](../collapse.md).

Where a surge fills every broker, those that fill first blame their own networks, since a peer with half their load still seems to cope. Each hands its log to a follower that is nearly full, which then gives way too.
[A patch](../collapse.md#where-every-broker-is-full) that has not landed caught up on two seeds of three, and passed on one.

## Fix

Budgets end the collapse in the simulator. They have not run at full size. A double load that fills every broker has still failed there.

## Cost

None yet.

## Test

Cannot be tested: it takes 300 brokers and 20,000 producers, on some 400 machines. `workloads/tallyway.yaml` is that run, and [scale.md](../../docs/scale.md) has its figures.
