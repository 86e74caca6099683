# seek-beside-an-outage-overtakes

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

After a seek, the outage of an unrelated log got an idle group overtaken. It missed 100 of 100 messages.

## Cause

The limit counted while the group might not start.

## Fix

That time is [discounted](dead-letter-outage-overtakes-a-group.md).

## Cost

The group holds back retention until the outage ends, and still reads nothing until then.

## Test

`OwnLagTest.aSeekThatWaitsForAnotherLogDoesNotCount`.
