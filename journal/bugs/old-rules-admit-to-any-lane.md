# old-rules-admit-to-any-lane

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

A revoked producer found the one node whose file of rules had a mistake, and wrote to every lane.

## Cause

Only the relay checked its rights.

## Fix

`ForwardedAuthorizer` checks relayed and tunnelled requests again. A faulty file is a problem in health.

## Cost

A new right works only once the lane's leader has it. A node with old rules still admits to the lanes that it leads.

## Test

`RightsTest.aRelayWithOldRulesAdmitsNobodyToAnothersLog`.
