# lone-worker-crawls-again

- Status: open
- Class: Stops
- Found by: a model, which ran slow classes that CI leaves out

## How it showed

With no fault, one worker reads a topic of 20,000 lanes very slowly or not at all, as before the fix of [lone-worker](lone-worker.md). A topic of 4,000 lanes is read whole.

These ran side by side, each on four cores of an otherwise idle machine. Three earlier runs of recent commits failed too.

| commit | of 40,000 messages, handled when the test ended |
| --- | --- |
| a5a6928b | all, and the case took 16 s |
| df795ebf | 15,547, after 102 s |
| 7f4288fd | 2,508 and 0, after 103 s |

## Cause

It was not traced. A fix between a5a6928b and df795ebf brought it back, and CI does not run the test. In the failed runs that were looked at, logs changed leaders several times soon after the topic was created.

## Fix

None was tried. Bisect that range first.

## Test

`LoneWorkerIT`, whose larger case is marked.
