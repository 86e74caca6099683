# refused-skip

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A skip that was carried out is answered with a plain refusal.

Trigger: for 2 s, what a node sends to the operator is lost, and a skip is sent meanwhile. Effect: the message is skipped for good, and the operator is told "the group is not stuck on" it, which is also the answer when a last attempt has succeeded.

## Cause

Operations on lanes have no ticket, so `Call` repeats them and reports the last answer. It noted a doubt only if the lost connection had been welcomed, but the request leaves right behind the hello.

## Fix

Any lost connection is a doubt, and a refusal after it says that an earlier attempt may have been carried out.

## Cost

That is also said after a dial that never connected.

## Test

`RefusedSkipIT`.
