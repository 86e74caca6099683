# lone-worker

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One worker handles 483 of 40,000 messages of a 20,000-lane topic, with no error.

Trigger: a topic has 20,000 lanes, which is the limit, and its group has one worker, as with `braid consume`. There is no fault, and the handler does nothing. Effect: the worker handles a few hundred messages, and then none for a minute or more, with a core busy. It reports no error. Other clients on its thread stand still with it.

## Cause

`WorkerCore.onReply` answers each `Assign` with a status, for which `Inbox` goes through all its slices two or three times. So taking n slices costs n squared, on the loop. The leases wait behind the assignments and run out, the slices are given up, and the leaders assign them again. The simulator does not see it, since computing is free there.

## Fix

None yet.

## Cost

None yet.

## Test

`LoneWorkerIT`.
