# split-reason-overstates-rate

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Class: Wrong answer (a small one: a misleading sentence).

- Steps: set `lane-messages-per-second = 1000`. Feed the outbox about 200 rows a second, and start the relay, which first sends a few seconds' backlog. Run `braid lane tree payments`.
- Expected: a reason that can be squared with the traffic, such as "N messages in M ms".
- Got: a lane that held 525 messages in its whole life "split 40 ways: 8600 messages a second, 860% of what one lane can take". Merchants that sent 12 a second got four or five lanes each, until the merge. The console made this its headline, though the real sale was in another lane.
- Cause: `HotLaneDetector.describe` scales a window as short as 10 ms to a second, and does not name the window.

## Fix

The reason names its window: "8600 messages a second for 10 ms".

## Cost

About 10 bytes in each seal.

## Test

`CliffHeatTest.theReasonSaysHowBriefItWas`.
