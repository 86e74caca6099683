# never-catches-up

- Status: open
- Class: Stops
- Found by: seed 73100715 of the simulator, on a5a6928b

## How it showed

Node 1's new replica of log 4 is still catching up after every fault has ended.

## Cause

Only partly traced. Log 4 has its voters on nodes 2, 3 and 4. Node 4 leads, loses power at 3.26 s, is wiped, and never starts again. At the end node 3 reports that it "restarted, and waits to hear from nodes [4]", so node 2 wins no election, and node 1 has no leader to catch up from. That is the state of [restart-beside-an-outage](restart-beside-an-outage.md). Why the simulator's operator neither vouched for node 3 nor classed the seed as that stop is not known.

## Test

Cannot be tested: only `./braid sim --seed 73100715` on a5a6928b shows it, and a seed tells another story once any code changes.
