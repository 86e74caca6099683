# resume-chain-never-ends

- Status: fixed
- Class: Stops
- Found by: a tester of the fix of [waiting-across-a-gap](waiting-across-a-gap.md), which brought it. The tester also wrote this fix

## How it showed

32 threads sent to one sub-key through a full buffer, and each called `resume` when it was refused. After one pause of the nodes, 70 to 380 sends a second went on failing on a healthy cluster.

## Cause

A `resume` made the waiting sends fail, but only once they woke. By then others were waiting, and each refusal's `resume` made those fail too.

## Fix

A `resume` wakes them at once, and no new send waits until they have gone.

## Cost

A send that comes just after a `resume` may be refused.

## Test

`WaitingSendTest`, and `WaitingSendsIT`.
