# no-merge-in-a-full-cluster

- Status: fixed
- Class: Delays
- Found by: a tester's attack on the fix of [splits-by-hand](splits-by-hand.md), which caused it

## How it showed

In a cluster at its capacity of lanes, a topic split in a rush, and its idle children never merged back.

## Cause

A lane of several keys moves home before it merges, and a log at its capacity declined every move.

## Fix

A log takes moves until it is a quarter past where it stops taking splits' children. A move by hand is held to the plain capacity instead, by the log that it leaves, which counts the other's lanes in the directory.

## Cost

A move by hand reads every open lane. While the controller is down, moves by hand can bring a log to 12,500 lanes.

## Test

`MergeInAFullClusterIT`, on real processes.
