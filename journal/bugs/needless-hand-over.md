# needless-hand-over

- Status: fixed
- Class: Delays
- Found by: running `GuardsTest` with `-Dbraid.seed=4`

## How it showed

Every disk took 200 ms to sync, and one sync in 64 up to ten times as long. In 7 seeds of 40 the leader handed over within two minutes, to a follower whose disk was no quicker.
The longest pause in those runs was 1.6 to 3.9 s, so none broke the 5 s bound.

## Cause

A leader with a slow disk gives way to a follower that has kept up for a second. While long syncs hold up the commit, no entry is added, so a follower that has the last one keeps up by doing nothing.
That is read from the code, and from the successors, which were all but one at the last entry. With no long syncs, none of the 40 seeds hands over.

## Fix

The follower must have kept up as the last entry was added, or else for 3 s. None of 60 seeds now hands over.

## Cost

In an idle log whose followers are slow too, a leader whose disk has hung leaves after 3 s, and not 1 s.

## Test

`GuardsTest.itKeepsItOnEverySeed`.
