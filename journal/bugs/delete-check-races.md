# delete-check-races

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A delete without `--force` dropped 100 messages that were saved while it ran.

## Cause

The command judged reports, and then deleted.

## Fix

The controller closes the topic, asks every log, and then deletes or reopens. See [the decision](../commands.md).

## Cost

It needs format 5 and the new command line. In format 4, or while any log is silent, a delete without `--force` is refused. The topic's writes wait while it is closing: up to 3 s, or until the controller is back if it is lost just then.

## Test

`GuardedDeleteTest`.
