# healthy-after-a-failed-restart

- Status: fixed
- Class: Wrong answers
- Found by: a tester, on real processes

## How it showed

In a rolling restart by the runbook, with a setting that kept each node from starting, health ended with 0 some 30 s after each had failed. The script went on, and five nodes became three.

## Cause

A node that stays down is replaced and then unlisted, with no operator, and the cluster is then well. The runbook took that for "this node is back", and health had no way to ask that.

## Fix

`cluster health --node ID` also requires that node to be running in the cluster, and the runbook uses it. A script that does not name the node is misled as before. Keeping a lost node listed would mend that too, but then no loss would heal without an operator.

## Cost

One new option.

## Test

`ViewsTest.aNodeThatIsExpected…`; on real processes, `FailedRestartIT`.
