# unanswered-release

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the clients

## How it showed

While a lane's log had no leader, `group release` said that a parked sub-key was not parked. That is also what it says once a release is over.

## Cause

`GroupCommand.find` took an absent row for a fact. `skip` and `dead-letter` use it too.

## Fix

If any of the topic's lanes was not reported, the command says so, and that nothing was done.

## Cost

None.

## Test

`UnansweredReleaseIT`.
