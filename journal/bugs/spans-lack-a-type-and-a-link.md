# spans-lack-a-type-and-a-link

- Status: fixed
- Class: Wrong answers
- Found by: a tester of fb4bf858 (a model), by reading

## How it showed

OpenTelemetry's conventions for messaging ask for `messaging.operation.type`, and for a link to every message that is processed. No span had the first, and a call with one message had only a parent. Queries by either missed those spans.

## Cause

`OpenTelemetryTracing` left them out.

## Fix

Every span has the type, and every call a link to each of its messages that has a context.

## Cost

One attribute, and one link.

## Test

`TelemetryIT`.
