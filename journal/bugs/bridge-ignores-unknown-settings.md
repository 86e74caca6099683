# bridge-ignores-unknown-settings

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

With a mistyped `security.protocol`, a bridge copied in clear.

## Cause

Kafka ignores a name that it does not know.

## Fix

The bridge refuses one. Beside a plug-in, which may read any name, it refuses only those that resemble Kafka's.

## Cost

A file with settings for other programs must lose them.

## Test

`DestinationChecksTest`, and on real processes `testing/repro/reports/bridge-ignores-unknown-settings.sh`.
