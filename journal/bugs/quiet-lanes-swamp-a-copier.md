# quiet-lanes-swamp-a-copier

- Status: fixed
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

Three nodes with credentials had 1,000 lanes, and took 1,400 small messages a second. An archive's lag grew by about 0.7 s each second. After 60 s it lacked 39,429 of 85,500 messages, and in another run 51,154 of 84,675.

## Cause

Each message after a pause of 500 ms cost a call to the source, in case that had gone back. A principal gets 200 calls a second on each node, so each batch needed more checks than the last.

## Fix

Pages have [history stamps](../history-stamps.md), so `Tails` makes no such call for them.

## Cost

It needs format 5.

## Test

`RollbackTest.aPauseCostsACallOnlyWithoutStamps`, and [its script](../../testing/repro/copies/quiet-lanes-swamp-a-copier).
