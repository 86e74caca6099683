# burst-across-a-step

- Status: fixed
- Class: Delays
- Found by: tracing a test that passed only on some seeds

## How it showed

`SplittingTest.shortBursts…` failed in 17 runs of 40: a burst of 2 ms, which one worker clears in 40, split its lane.

## Cause

The shortest rule asks for two full steps in a row. One burst fills both if it falls across the end of the first.

## Fix

While the `FloodDetector` suspects that key, it alone decides. It waits to see whether the key goes on, and is as quick for one that does.
That holds only for up to 50 ms of work. At first it held for any burst, and a tester showed that repeated bursts of 160 ms then delayed their lane-mates for ever.

In 1 run of 40 a burst still split the lane. That is another rule, for a load that is rising (`HotLaneDetector.rising`): 47 messages in 50 ms were 96% of the lane's limit.
It breaks no promise. None says that a burst causes no split, and the rule acted on its stated signal. The lane-mates were no worse off: their worst second's p99 to delivery was 57 ms, against 44 to 64 ms in the seeds with no split, where they wait behind the burst in the worker that they share.

## Cost

None.

## Test

`NoticingTest.aBurstCausesNoSeal…`, and `burstsThatAreLongEnough…`.
