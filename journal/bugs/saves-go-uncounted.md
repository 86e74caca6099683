# saves-go-uncounted

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A second site saves 1,000 mirrored messages, and `braid_save_duration_seconds_count` stays 0.

It breaks N79, by which that metric counts saved messages. `braid_saved_bytes_total` stays 0 too, and with an empty histogram `BraidSavesSlow` cannot fire at a standby. The source counts all 1,000. It also shows on a5a6928b.

## Cause

Only `Answers.onSaved` counts, and only producers' appends reach it. `StandbyIntake` writes by commands. By the code, restores and dead letters go uncounted too.

## Fix

A leader counts each message that a command saves: a mirror's, a restore's, or one copied from another history (`Lanes.onCopied`). Dead letters are appends, and go through `Answers` already.

## Cost

Those messages are timed from when their entry was made, so their wait for the entry before is left out.

## Test

`StandbyTest.eachCopiedMessageCountsOnceAsSaved`, and [its script](../../testing/repro/upgrades/saves-go-uncounted).
