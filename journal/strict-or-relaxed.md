# Strict or relaxed lineage

**Decision.** By default a child lane waits for all of its parent.
A group may opt out, and then waits only for its own range; each sub-key is still in order.
A group that keeps up pays little for the default.

**The problem.** Promise 3 makes every child wait for all of its parent. If the parent has a hot
key's backlog, the lane-mates wait for messages that have nothing to do with them. A group may opt
out (`GroupSettings.strict = false`): a child then waits only for its own range of the parent, and
each sub-key is still in order.

**The measurement** is `GateTest.optingOutFreesALaneMateFromAHotBacklog`, in simulated time. A hot key
leaves 20,000 messages in a lane, four workers take 1 ms for each, and the lane is split by hand.
These are the longest delays to delivery of the lane-mates' messages sent after the seal (seed 1):

| | strict | relaxed |
| --- | --- | --- |
| the workers were reading, and had sliced the lane, before the seal | 4,052 ms | 4 ms |
| the workers started after the seal, and had 250 ms before the first such message | 5,041 ms | 4 ms |

Strict costs the time that the whole group needs for the backlog. Relaxed costs nothing that shows:
`Cuts` sets the hot key apart, so the lane-mates' slices are finished at once.

**Why strict stays the default.** It is the stronger promise, and a group that keeps up pays little
for it, since a lane splits before a backlog forms: on a cliff of five times what a worker takes, the
lane-mates stay under 50 ms in a strict group (`SplittingTest`). Opt out for a group that is often
behind, and whose keys do not depend on each other.

**What relaxing does not help:** the hot key itself, and a lane-mate whose child shares a range with
part of the hot key's backlog. Automatic splits avoid that; a split by hand into equal parts may not.
