# read-from-a-deposed-leader

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

`read` gave 1 message of 101, and said that it was all.

## Cause

A leader said where a lane ended without proving that it still led.

## Fix

`LeadProofs` holds such a question until a later entry is committed. A full log [asks by heartbeats](reads-use-up-the-reserve.md).

## Cost

One commit for the questions that come together, on an idle log too. Its speed was not measured.

## Test

`CurrentAnswersTest.aDeposedLeaderDoesNotSayWhereALaneEnds`.
