# forgotten-failures

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

Past 262,144 failed sends, a paused sub-key is silently resumed after a gap.

## Cause

Past its limit, `PausedSubKeys` resumed the idlest sub-key, and told nobody.

## Fix

Nothing is forgotten. At the limit a producer refuses every new message, from then on, with an `IllegalStateException`. It still takes resends.

## Cost

Availability: an application that lets 262,144 failures pile up, with neither `resend` nor `resume`, must make a new producer.

## Test

`ForgottenFailuresTest`.
