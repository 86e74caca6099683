# budget-forgets-a-zone

- Status: fixed
- Class: Stops
- Found by: a tester of fb4bf858 (a model)

## How it showed

With one node a zone, Kubernetes granted a second eviction while the first pod was away, which left one replica of three.

## Cause

For `maxUnavailable`, Kubernetes adds up only the StatefulSets that have a pod just then.

## Fix

The budget is a `minAvailable` of one under the number of nodes.

## Cost

It follows the chart's values, so a StatefulSet that is scaled by hand is not counted.

## Test

`ContainersIT` checks the number. [Its script](../../testing/repro/specs/budget-forgets-a-zone) runs Kubernetes 1.34's controllers, which now grant no second eviction.
