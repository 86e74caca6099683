# worker-joins-the-copiers

- Status: fixed
- Class: Loss
- Found by: a tester of 680e5f92 (a model)

## How it showed

`braid consume payments --group .partitions` joined the copiers of a [partitioned copy](../../docs/partitions.md), and ended with 0. It took 400 of 1,000 messages, which the copy never got, while `cluster health` said that the copy was 0.0 s behind.
At the next messages the copier stopped for good, and blamed a log that had gone back. The source still had every message, so a new copy was whole, but had other offsets.

## Cause

Seeking and deleting that group are refused, and so is creating one with its name. But a worker creates no group that it finds.

## Fix

The Java client's workers and the gRPC port refuse that name. Copiers do not pass through either check.

## Cost

A node cannot tell a worker from a copier, so a Java client of an earlier release can still join. Only [access rules](../../docs/security.md) keep it out.

## Test

`aWorkerMayNotJoinThePartitionCopiers`, in `MisuseTest` and in `JoinsTest`.
