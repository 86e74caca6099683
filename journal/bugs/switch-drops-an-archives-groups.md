# switch-drops-an-archives-groups

- Status: fixed
- Class: Wrong answers
- Found by: a model, while testing a switch

## How it showed

After a switch, the old site's archive restored with no groups. Until the new site has an archive, that is the only backup.

## Cause

A switch deletes the old site's groups, and the archive followed that.

## Fix

A fenced topic's manifests keep its groups, and all that it retained at the fence.

## Cost

Expiry never deletes those messages.

## Test

`ObservationTest.aFencedTopicKeepsTheGroupsThatASwitchDeletesAndWhatTheyWereOwed`.
