# restart-beside-an-outage

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A restart while another replica is down stops the log until that one returns, or an operator vouches. A hasty rolling restart chains such waits.

## Cause

Replica A restarts while C is down, and B runs on. A waits for C (`Inquiry.missing`), so the log stops although two intact disks are running.

The first test says which such cases a pledge can mend, and fails today. The others pass today, and must go on passing: each is the counter-example to a simpler rule.

## Fix

None yet.

## Cost

None yet.

## Test

`RestartBesideAnOutageTest`, `MajorityAliveTest`, `OverlappingOutagesTest`; `check/run restarts`.
