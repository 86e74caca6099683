# stuck-group-fills-the-gateway

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** G6.1, D9.
- **Trigger:** a group of 120 workers, with default options, has a backlog and a database that is down. Without credentials, everyone is one principal.
- **Effect:** a sound group **of another topic** got 696 of 1,112 messages in a minute, and some waited all of that minute. With 90 workers it got 801 of 1,126. 2 of 2.
- **Control:** the database is up. The longest wait was 15 ms.
- **Cause:** all of a principal's workers share one account, first come, first served, and a failing worker keeps its pages (`ConsumeStream.java:115`, `GatewayMemory.java:13`).

## Fix

A group's pages must leave free a quarter of what they hold, so one that holds little finds room.

## Cost

A lone group may read ahead into 70% of its principal's account, and not 87%.

## Test

`GatewayLimitsTest`. See also [its script](../../testing/repro/gateways/stuck-group-fills-the-gateway).
