# forgotten-failures

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

Past 262,144 failed sends, a paused sub-key is silently resumed after a gap.

## Cause

Past its limit, `PausedSubKeys.put` resumes the idlest sub-key and tells nobody, so that order's next event is admitted after a gap.

## Fix

None yet.

## Cost

None yet.

## Test

`ForgottenFailuresTest`.
