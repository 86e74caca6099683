# dead-letter-outage-overtakes-a-group

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

While its dead-letter topic's log was down, a group that kept up was overtaken, and missed 256 of 600 payments.

## Cause

Lag went by the least offset of the cursor, which stands still at a message that is not yet a dead letter.

## Fix

`Arrears` leaves parked sub-keys out, and says why a group waits. `Waits` discounts the time spent waiting for another log. A lane whose workers wait for its parents asks those to expire, and their logs judge.

## Cost

Such a group holds back retention for longer. Each lane gives it the whole limit after its parents. A new leader knows nothing of a wait that has ended.

## Test

`OwnLagTest.anOutageOfTheDeadLettersLogDoesNotCount`.
