# exec-timeout-is-never-stuck

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** G2.4 ("reported as stuck"), O27, O8.
- **Trigger:** one message hangs the program of `consume --exec` beyond `--handler-timeout`, and `consume` is restarted each time.
- **Effect:** 3 of 99 other merchants' payments were handled in five runs. Neither health nor `describe` names the message, and `group skip` answers "is not stuck on" it. `dead-letter` looks it up in the same way.
- **Runs:** 3 of 3. **Control** (the program answers `retry`): named, skipped, 99 of 99.
- **Cause:** the worker's own timeout is 128 times longer (`SinkFeeder.java:63`), so `ProgramSink.java:128` ends the call as a plain first failure, which is not reported (`Inbox.java:168`).

## Fix

That of [crashing-message-is-never-stuck](crashing-message-is-never-stuck.md): `consume` kills the program, and its oldest unanswered message counts as timed out.

## Cost

As there.

## Test

`ConsumeIT.aMessageThatEndsItsProgramIsStuckAloneAndCanBeSkipped`.
