# split-names-no-key

- Status: fixed
- Class: Wrong answers
- Found by: a tester of fb4bf858 (a model)

## How it showed

After a sale, neither `lane tree`, its JSON nor any node's log named the key that had been split.

## Cause

Lanes know keys only by their positions. Names were in a leader's sample, which ended with the lane.

## Fix

A split's entry carries those of the sample's three busiest keys that get a lane of their own. The sealed lane keeps them, and its leader reports them.
Putting them in the seal's reason would have been simpler, but every client of the topic may read that.

## Cost

A split in format 5 names its key only in the log. An announced key's name comes from [its command](../announced-sales.md#naming-the-key). If the lane changes leaders just then, a key that has sent nothing lately is not named.

## Test

`SplitKeysTest`, and [its script](../../testing/repro/user/split-names-no-key).
