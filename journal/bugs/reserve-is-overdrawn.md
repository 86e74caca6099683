# reserve-is-overdrawn

- Status: open
- Class: Stops
- Found by: the simulator, in 4,000 fresh seeds on d956c5a0

## How it showed

In one seed of 4,000, a node's free space fell further into its reserve than the promise allows.

The judge said `RESERVE: n3 has only 490939 bytes free`, and ended the run there.

## Cause

Not traced. No fix was tried.

## Test

`RareSeedsTest`, seed 91000877.
