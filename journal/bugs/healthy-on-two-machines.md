# healthy-on-two-machines

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the operator's tools

## How it showed

Node 3 of three was started, empty, on the machine of node 2. Health ended with 0, although two voters of every log shared a machine.

## Cause

`Health` never compared the voters' machines.

## Fix

It does, and two on one machine are a problem.

## Cost

None.

## Test

`TwoMachinesIT`.
