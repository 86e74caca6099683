# pass-off-is-not-awaited

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

After an answered `group pass --off`, a log that was cut off still gave children before their parent.

## Cause

The controller answered before the topic's logs had the change.

## Fix

`HeldAnswers` waits until they have adopted it.

## Cost

With one of those logs down, the command fails as unavailable, and takes effect in each log as it can.

## Test

`CurrentAnswersTest.aSettingIsNotAnsweredUntilItsLogsHaveIt`.
