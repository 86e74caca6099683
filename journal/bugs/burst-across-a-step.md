# burst-across-a-step

- Status: fixed
- Class: Delays
- Found by: tracing a test that passed only on some seeds, in the second session

## How it showed

`SplittingTest.shortBursts…` failed in 17 runs of 40: a burst of 2 ms, which one worker clears in 40, split its lane.

## Cause

The shortest rule asks for two full steps in a row. One burst fills both if it falls across the end of the first.

## Fix

While the `FloodDetector` suspects that key, it alone decides. It waits to see whether the key goes on, and is as quick for one that does.
That holds only for up to 50 ms of work. At first it held for any burst, and a tester showed that repeated bursts of 160 ms then delayed their lane-mates for ever.

In 1 run of 40 a burst still split the lane. The detector is off after what looks like a stall, and a chance lull can look like one; we did not trace whether that was the cause.

## Cost

None.

## Test

`NoticingTest.aBurstCausesNoSeal…`, and `burstsThatAreLongEnough…`.
