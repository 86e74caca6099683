# can-stop-beside-a-cut-link

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Wrong answer. **Promises:** U3, O2.
- **Trigger:** on four nodes, the link between a log's two followers has been cut for 20 s. The operator stops its leader by the runbook.
- **Effect:** health and `node can-stop` both end with 0. After the SIGTERM that log has no leader: 4 of 4 sends were saved before, and 0 of 4 after.
- **Runs:** 2 of 2. **Control:** with no cut, 4 of 4 after.
- **Cause:** `StopCheck.java:59` asks only whether the others are in sync with the leader, and not whether they reach each other.

## Fix

When it is asked for a report, a node dials those with which it shares a log (`LinkCheck`). Its report names each that has not welcomed it in the last 5 s. `can-stop` and health ask again for up to 3 s. Then `can-stop` refuses if two nodes that would stay are not linked, and health names the link.

## Cost

One dial for each such pair in 2 s, while somebody asks. Health and `can-stop` usually take a second round of reports. No format changes. A node of a5a6928b checks nothing, and is believed.

## Test

`CurrentAnswersTest.aFollowerTellsThatItDoesNotReachTheOther` and `ViewsTest.aNodeCannotStopUntilTheOthersHaveReachedEachOther`.
