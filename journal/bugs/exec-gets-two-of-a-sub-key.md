# exec-gets-two-of-a-sub-key

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

A group's only `consume --exec` was paused for 4 s. 19 orders of 20 got `paid, refunded, paid`.

## Cause

The worker was granted its own slice again. The replay began while a later message was unanswered, and that message was then left out of it.

## Fix

A message waits until no other of its sub-key is unanswered. The later one has then left the window, and is sent again in its turn.

## Cost

After a lost lease, the replay may wait for one answer.

## Test

`AnswerWindowTest`
