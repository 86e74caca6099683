# sealed-lanes-have-no-limit

- Status: fixed
- Class: Crashes and holes
- Found by: a tester

## How it showed

After eight sales in a topic with 400 groups, another topic was refused its first group. With two groups it takes thousands of sales within the topic's retention. The lanes then went on growing past what the heap is sized for.

## Cause

Commands were held to a capacity that counts sealed lanes, which stay until they are trimmed. Automatic splits counted only open ones, though the documents said otherwise.

## Fix

Automatic splits count sealed lanes too, both in what the topic has taken and in what is left. So one topic stops at five eighths of the capacity.

## Cost

Availability: a topic stops splitting once it keeps 15,000 more lanes than it began with on three nodes, or 37,500 on eight and more; fewer if it has over two groups, or the other topics have many lanes. It splits again as retention retires them.

If the other topics take over three quarters of the capacity, its sales can use up the rest until then, and new topics and groups are refused as in any full cluster. That breaks no promise: it is [the stated limit](../../docs/security.md#what-an-attacker-can-use-up) on lanes, the refusal is true, the heap's bound holds, and nothing that exists is stopped or slowed.
To keep that room for commands, a nearly full cluster would have to refuse a hot key its split, which would break promise 6.

## Test

`LaneCapacityTest.oneTopicsSalesLeaveRoomForAnother`.
