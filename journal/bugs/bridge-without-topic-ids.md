# bridge-without-topic-ids

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Bridges into two clusters of Kafka 2.7 divided a topic between them.

## Cause

Every topic has the zero ID there, and only the ID tells the bridges' groups apart.

## Fix

A bridge refuses a topic with no ID.

## Cost

It needs Kafka 2.8 or later.

## Test

`DestinationChecksTest`, and on real processes `testing/repro/specs/bridge-without-topic-ids`.
