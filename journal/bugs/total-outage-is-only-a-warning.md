# total-outage-is-only-a-warning

- Status: fixed
- Class: Wrong answers
- Found by: a tester of fb4bf858 (a model)

## How it showed

In `promtool`, two nodes down of three raised a critical alert, and all three only a warning. If they also left service discovery, as pods with no address do, nothing fired.

## Cause

Every critical rule needed a series from a running node. A target that leaves discovery loses even `up`.

## Fix

`BraidClusterDown` is critical when no node is up, or none is known. `BraidNodeListedAsDown` takes the controller's word for a single node that has left discovery.

## Cost

Load `alerts.yml` again.

## Test

`alerts-test.yml`, and [its script](../../testing/repro/standbys/total-outage-is-only-a-warning). `GuideTest` holds the manual to the rules.
