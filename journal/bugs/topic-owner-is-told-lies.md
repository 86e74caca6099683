# topic-owner-is-told-lies

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the operator's tools

## How it showed

A principal that may administer only its own topic was told that a stuck message was not stuck, that the topic had 0 messages, and that no node answered. So it could not skip the message.

## Cause

Reports needed `observe *`, and `Admin.inspect` dropped a denial as it drops silence. The views then took a missing report for an empty one.

## Fix

Whoever administers a topic gets the nodes' reports, cut down to that topic. A denial is an error, which health shows. A count that lacks some lane's report says "or more".

## Cost

A topic's administrator now sees its hot keys and stuck messages, and the state of replicas and disks. `Admin.inspect` can throw. A topic's JSON has a new field, `partial`.

## Test

`TopicOwnerIT`.
