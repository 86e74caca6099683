# releases-stop-at-64-in-a-sealed-lane

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** G9.4, G9.6.
- **Trigger:** a sealed lane has 80 parked sub-keys and one stuck message. The operator releases the 80, and runs `group pass`.
- **Effect:** 64 are replayed, and 16 stay `released` while that message is stuck. The lane is then not passed: 0 of 500 payments in its children.
- **Runs:** 2 of 2. **Control** (20 parked): 20, and 500.
- **Cause:** a replay needs under 64 isolated slices (`DeadLetters.java:100`), and finished ones still count. A stuck message prevents their rejoining (`Balancer.java:165`).

## Fix

That of [sealed-lane-runs-out-of-isolation](sealed-lane-runs-out-of-isolation.md).

## Cost

As there.

## Test

`SpentIsolationTest.everyReleasedSubKeyIsReplayed`.
