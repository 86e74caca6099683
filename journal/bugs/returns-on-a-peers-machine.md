# returns-on-a-peers-machine

- Status: fixed
- Class: Loss
- Found by: a tester, on real processes

## How it showed

A node's machine failed, and it was started with its old ID on the machine of a fellow voter. With the third machine off, the two acknowledged 1,000 messages between them, all on one machine.

## Cause

Machines were looked at only when a replica was placed. With nowhere to move one of the two, both went on counting.

## Fix

A leader does not count a follower on its own machine, and counts two followers that share one only once its own copy is synced (`OpenLog.receive`). It goes by what each node last said of itself, so there is no wait for the directory. The controller moves one of the two as soon as another machine joins.

The controller's own log is exempt: it holds no messages, and must form in order to report such a cluster.

## Cost

Such a log stops when either machine fails, until it is back or [another has joined](shared-machine-never-heals.md), and a follower on its leader's machine stays behind. Each answer to an append costs a few comparisons of names.

## Test

`SharedMachineTest.aNodeThatReturnsOnAPeersMachineIsNoSecondCopy`.
