# meters-fill-the-heap

- Status: fixed
- Class: Crashes and holes
- Found by: adding up a node's limits, for [no-memory-budget](no-memory-budget.md)

## How it showed

A node that leads three logs, each with the 8,000 lanes and 16,000 cursors that the controller allows, runs out of heap with no message at all. The lanes alone just fit.

## Cause

A leader kept 21 KB for each open lane: a `Meter` with four arrays of 512 steps, and a sample of 512 positions. With the longest keys, the sample's 64 names took 64 KB more. The limit on lanes assumed that a node leads one log.

## Fix

`StepTotals` keeps only the steps at which a total changed, and the sample grows as it fills. An idle lane's meter takes about 1 KB. The names are held to 3,072 characters together.

## Cost

Reading a past total is a binary search. A lane with a message in every step takes 16 KB more. Hot keys are reported from fewer samples if keys are over 48 characters long.

## Test

`ManyLanesIT.aNodeCanLeadThreeFullLogs`, on real processes; `StepTotalsTest`, `SampleTest`.
