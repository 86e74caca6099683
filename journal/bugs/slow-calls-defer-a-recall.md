# slow-calls-defer-a-recall

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop,** by reading for up to 64 minutes. G9.4, J9 ("`pause` gives the slices back").
- **Trigger:** 500 messages a second, and concurrent calls of 5 ms of which one in 100 takes 1 s.
- **Effect:** in a `consume --exec` group, `group release` answers "Released", and the dead letter had not been replayed 100 s later. A Java worker began 20,930 calls after `pause()`, over 20 s, until its pages ran out; another went on for the whole 30 s. By reading, `skip`, dead-lettering and isolation wait as long.
- **Runs:** 2 of 2. **Control** (no slow calls): replayed at once, and 0 calls.
- **Cause:** a slice reads on while *any* call is slow (`HeldSlice.java:202`), and so begins the next slow call. Only `handlerTimeout` ends that (`Inbox.java:363`), which `consume` makes 64 minutes. The page of isolation-pauses-the-slice names the deferral, but not these effects.

## Fix

A recalled slice reads on only beside slow calls that began before the recall. A slice that its worker gives back, as at `pause`, never does.

## Cost

The slice then [pauses](isolation-pauses-the-slice.md) for its last slow call, as it used to only after `handlerTimeout`.

## Test

`InboxTest.aSlowCallThatBeganAfterARecallDoesNotPutItOff` and `norDoesOneThatIsPausing`.
