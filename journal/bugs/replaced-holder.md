# replaced-holder

- Status: fixed
- Class: Loss
- Found by: a tester's attack on [the pledge](restart-beside-an-outage.md), which had brought it in the same session

## How it showed

B held A's pledge against C, was cut off, and was replaced but left running. A, C and the new B went on. Then A came back on an old copy, beside the old B alone. Those two elected leaders of every log, and lacked all that had been saved meanwhile.

## Cause

The new B released A from a pledge that it had never held, and which lived on in the old B's memory. A true vouch, given while B was cut off, did the same. So did the testimony of a copy of B, in any log.

## Fix

A bond names the holder's process, and a release from any other leaves it standing (`Bonds`). The controller then annuls the pledge. In the controller's own log a pledge is a lease of 30 s, renewed each second, and the bond ends 33 s after the last renewal to the old process. A vouch waits for that too.

The model then showed that no release is needed for the harm: the old B clears an old copy, and knows nothing of what the new B has saved with C. So a pledger gives no testimony to a holder that is empty or at another address, until the pledge has lapsed or been annulled.

A copy of the pledger is the same danger the other way round, since only the holder learns its epoch. So a pledge clears nobody at another address.

Copies at one address, and suspended holders, still lose messages: see [pledge-leftovers](pledge-leftovers.md).

## Cost

- A replica of the controller that is down for over 30 s beside an outage waits for the third, as before the pledge. So does any node that changes its address.
- A holder that is replaced or moves joins the controller's log up to 33 s later, which is stopped meanwhile.
- If a holder has restarted, its pledger shuns the third replica of the controller's log for up to 33 s more, and that of another log until the controller has answered.
- The lease rests on monotonic clocks, as workers' leases do. A holder whose clock stands still, as in a suspended machine, keeps its pledge for longer.

## Test

`RestartBesideAnOutageTest.aHolderThatIsLeftRunning…` and `aCopyAtAnotherAddress…`; `models/pledge-epochs.pml`.
