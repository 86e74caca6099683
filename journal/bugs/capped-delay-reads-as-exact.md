# capped-delay-reads-as-exact

- Status: fixed
- Class: Wrong answers
- Found by: a tester of fb4bf858 (a model)

## How it showed

In an overloaded demo, the reasons for splits said `sends take 255 ms`, while acknowledgements took seconds.

## Cause

A log's delay is measured only up to 255 ms.

## Fix

At that limit the reason says `at least`.

## Cost

None.

## Test

`SheddingTest.aReasonSaysWhenItsDelayIsOnlyTheMostThatIsMeasured`.
