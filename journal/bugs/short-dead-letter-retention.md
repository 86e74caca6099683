# short-dead-letter-retention

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A topic that keeps 24 hours is accepted for dead letters, which may then expire unread.

## Cause

Only a dead-letter topic that the controller created was made to keep its messages. An existing one was taken as it was.

## Fix

An existing topic is refused unless its retention is unlimited, in age and in bytes. `--retention unlimited` sets that. Shortening it afterwards is still the operator's choice, and a group that already has such a topic keeps it.

## Cost

A script that creates its own dead-letter topic must now give it an unlimited retention.

## Test

`DeadLetterTest.aTopicThatWouldDropDeadLettersIsRefused`.
