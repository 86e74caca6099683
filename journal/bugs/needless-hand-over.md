# needless-hand-over

- Status: open
- Class: Delays
- Found by: running `GuardsTest` with `-Dbraid.seed=4`, in the fourth session

## How it showed

Every disk took 200 ms to sync, and one sync in 64 up to ten times as long. In 7 seeds of 40 the leader handed over within two minutes, to a follower whose disk was no quicker.
The longest pause in those runs was 1.6 to 3.9 s, so none broke the 5 s bound.

## Cause

A leader with a slow disk gives way to a follower that has kept up for a second. While long syncs hold up the commit, no entry is added, so a follower that has the last one keeps up by doing nothing.
That is read from the code, and from the successors, which were all but one at the last entry. With no long syncs, none of the 40 seeds hands over.

## Fix

None was tried. Keeping up should count only while entries are being added, but a leader whose own disk has stalled must still be able to leave.

## Cost

None yet.

## Test

`GuardsTest.itKeepsItOnEverySeed`, which must fail. `aLeaderKeepsTheLeadWhenEveryDiskIsAsSlow` is its first seed, and stays strict.
