# node-that-peers-cannot-reach

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** machines are replaced in turn by the runbook. The new ones' firewall admits the operator, and not the other nodes. `replace-after-millis` is 10 s, for speed.
- **Effect:** once the replicas have moved away, `health --node ID` ends with 0, and shows the node as `up`. Two replacements passed, and five nodes had become three, with both listed as down by the controller. 2 runs of 2.
- **Control:** with no firewall, none is down. A restart on the old disk is caught, by its waiting replicas.
- **Cause:** a node is `up` if it answers the command, whatever `NodeStatus.up()` says (`NodeRow.java:40-43`, `Health.java:93`).

## Fix

A node that answers and is listed as down is a problem in health, and `can-stop` does not count on it.

## Cost

None.

## Test

`ViewsTest.aNodeThatAnswersAndIsListedAsDownIsAProblem`.
