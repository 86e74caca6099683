# refusals-go-unlogged

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

Refusals at the HTTP port, and wrong tokens at the Kafka port, left no line in the log.

## Cause

Neither port called the audit log.

## Fix

Both do, under the usual limits on such lines.

## Cost

The HTTP port's lines name the principal, but not its address.

## Test

`AccessTest.eachCallerSeesOnlyWhatTheRulesAllow`. Only `testing/repro/operator/refusals-go-unlogged` covers the Kafka port.
