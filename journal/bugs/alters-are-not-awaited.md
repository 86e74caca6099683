# alters-are-not-awaited

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

After answered alters, a log that was cut off kept the old dead-letter policy, and ignored a new quota.

## Cause

The controller answered before the topic's logs had the change.

## Fix

`HeldAnswers` waits until they have adopted it.

## Cost

With one of those logs down, the command fails as unavailable, and takes effect in each log as it can.

## Test

`CurrentAnswersTest.aSettingIsNotAnsweredUntilItsLogsHaveIt`.
