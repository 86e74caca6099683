# read-by-key-fails-after-a-merge

- Status: fixed
- Class: Stops
- Found by: a tester (a model), by reading

## How it showed

Under faults, four of 2,768 reads were by key and failed with `the nodes do not agree`. A script for this cause did not show it on real processes, so those four may have had another.

## Cause

If a listed lane turns out to be retired, `LiveLanes` looks for parents that the directory hid. It took a merge's other parent for one, though the directory listed it, since it has no position of the key.

## Fix

A lane that is known to have no wanted position is not hidden.

## Cost

A set of lanes' IDs for each read.

## Test

`LiveLanesTest.aParentWithNoWantedPositionMayOutliveTheOther`.
