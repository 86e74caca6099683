# delete-trusts-an-estimate

- Status: fixed
- Class: Loss
- Found by: a tester, on real processes, before it was released

## How it showed

Six workers shared a lane in 13 slices, and the producer had stopped. The handler had not finished the last message. `topic delete`, without `--force`, deleted the topic.

## Cause

The guard trusted a lag of 0 messages. A slice's lag is estimated from its share of the lane, and a thirteenth of a message rounds to none. It is counted only once it is 3 s behind.

## Fix

The guard also needs a lag of 0 seconds, which goes by the slices' offsets. A sealed lane counts as finished only then, too.

## Cost

A delete needs `--force` if a slice with no worker is short of its lane's end, even when the rest belongs to other slices.
`group describe` may still show a lag of 0 messages in those 3 s, beside the seconds.

## Test

`SafeDefaultsIT.theLastMessageOfASlicedLaneIsNotDeleted`.
