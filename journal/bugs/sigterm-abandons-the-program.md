# sigterm-abandons-the-program

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

`consume --exec` got SIGTERM while its program had over 30 s of work. It ended and left the program running, which handled 73 messages after the next worker had handled later ones of the same orders.

## Cause

The shutdown hook waited one message's timeout for all 128, and then let Java halt.

## Fix

The hook waits for as long as answers keep coming. It then ends the program as at `--count`, or kills it if the answers have stopped.

## Cost

`consume` may take longer to end. SIGKILL to `consume` alone still leaves the program what is in its pipe.

## Test

`ConsumeIT.noProgramIsLeftRunningAfterASignal`
