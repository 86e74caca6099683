# announcement-ends-by-the-logs-clock

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

Once the clocks had been ahead, `key split` said that a key was held, and its lanes then merged. A key that was not yet spread was never split.

- **Promises:** N3; and [the manual](../../docs/operations.md#announce-a-sale): the lanes "do not merge until that time, by the cluster's clock".
- **Trigger:** every clock is a day ahead for 6 s, and is put right. Two keys are announced for 3 h. One has four lanes already.
- **Effect:** the first command ended with 0, and 40 s later the topic had one lane. The second ended with 1.
- **Control:** the clocks are always right, and the topic keeps 11 lanes.

## Cause

Found by reading. The controller judged the time by the cluster's clock, and `AnnouncedKeys` by the log's, which never goes back. That is ahead for twice as long as the clocks were out. If they were out by over 30 days it has a new era, and no announcement would ever hold again.

## Fix

The logs use the cluster's time of day too.

## Cost

None.

## Test

`AnnouncedKeyTest.itHoldsOnceClocksThatWereAheadAreRight`, and [its script](../../testing/repro/record/announcement-ends-by-the-logs-clock).
