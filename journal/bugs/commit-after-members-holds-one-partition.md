# commit-after-members-holds-one-partition

- Status: fixed
- Class: Loss
- Found by: a tester of Kafka's groups, before any release had them (a model)

## How it showed

A member made a group, and never committed. A consumer that was no member then committed in one partition. Retention dropped 44 of the 100 messages that the group had yet to read in the others.

## Cause

Only a member's commit made the group hold retention in every partition.

## Fix

Any first commit does.

## Test

`GroupsIT`, and [its script](../../testing/repro/gateways/commit-after-members-holds-one-partition).
