# paced-to-a-cold-trickle

- Status: fixed
- Class: Delays
- Found by: the check's timetable `mixups`, traced by a model

## How it showed

After every node had restarted, a hot key's writes waited 7.2 s beyond the outages. Three lanes had over 800 sends waiting each, and each saved under 160 a second for 3 s, while the cores had room.

## Cause

[Pacing](../pacing.md) asks for no less than is offered, unless the log is full. It takes the offer from the 50 ms in which it begins. After an outage, commits are slow and producers probe with a few sends, so the offer seemed to be 17 or 37 a second.
The limit fell towards that at once. It then rose by at most 5% in each period, and not at all while commits stayed slow under a load that had fallen.

## Fix

A backlog under a limit that was meant only to make batches shows that the offer was misjudged. The limit then returns to 400 a second, where it began. That is done only for under 25 producers, which cannot fill a leader at that rate.
A crowd's limit still rises slowly: see [check-misses-its-times](check-misses-its-times.md).

The longest wait in `mixups` was 7.2, 6.7 and 3.0 s before. It was 3.6 s after, on a quieter machine, and 2.7 s with a build and the simulator's tests on the same cores. So few runs do not measure the gain.

## Cost

A few producers' backlogs reach a slow leader sooner. The scorecard was not run.

## Test

`ColdLeaderTest`.
