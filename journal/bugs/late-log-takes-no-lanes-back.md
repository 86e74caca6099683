# late-log-takes-no-lanes-back

- Status: open
- Class: Delays
- Found by: [the check](../check-before-0.3.0.md), on fc532dbf
- Summary: A log that sheds lanes while it is late under its usual load, as when it is cold, declines to take them back. They had not merged after two minutes, and by the rule may wait over ten

## How it showed

In the check's `calm`, which has no fault, 14 lanes stayed open a minute after the last sale, where the topic has 10 (B5). No message was harmed.

Two lanes asked to go home to log 3 every 13 s, and were not sealed. One went 4 s after the load had ended, and the other after a restart.

## Cause

This is from the nodes' logs and the code. No switch has confirmed it.

In the load's first seconds, sends to log 3 took 120 ms. It shed parts of its two lanes, at 67 messages a second, which was its usual load.
`MoveAdmission` then admits lanes only up to half of the load that was too much, and that ceiling takes ten minutes to double. So the log's usual load alone is over it.

0.2.0 has the same ceiling, though its one run of `calm` did not meet it.

## Why it is open

It was found too late for a fix. A delay that the load did not cause should set no ceiling. Until then, `lane merge` is not held to it.

## Test

[Its script](../../testing/repro/suspects/late-log-takes-no-lanes-back) plays `calm`, which shows it only if a log is late as the load begins.
