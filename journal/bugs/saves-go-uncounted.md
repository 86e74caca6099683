# saves-go-uncounted

- Status: open
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A second site saves 1,000 mirrored messages, and `braid_save_duration_seconds_count` stays 0.

It breaks N79, by which that metric counts saved messages. `braid_saved_bytes_total` stays 0 too, and with an empty histogram `BraidSavesSlow` cannot fire at a standby. The source counts all 1,000. It also shows on a5a6928b.

## Cause

Only `Answers.onSaved` counts, and only producers' appends reach it. `StandbyIntake` writes by commands. By the code, restores and dead letters go uncounted too.

## Fix

None yet.

## Cost

None yet.

## Test

`testing/repro/upgrades/saves-go-uncounted`.
