# relaxed-group-waits-for-the-hot-key

- Status: fixed
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Delay.** G3.1 ("a child waits only for its own range of each parent").
- **Trigger:** a group that is not strict has a hot key's backlog in a sealed lane, and has one worker. Or it has four, and the backlog is one sub-key's (any third argument).
- **Effect:** a child whose range has **no** message in the parent waited 66 s, for all 60,000 of the hot key's; with one sub-key, 69 s.
- **Runs:** 3 of 3. **Control** (two workers, many sub-keys): 0.2 s.
- **Cause:** the parent is cut at its children's bounds (`Balancer.java:333`) only if there is a helper (`:249`) and two pieces have load (`:341`).

## Fix

In a group that is not strict, a sealed lane's slice that is behind is cut at its children's bounds, for the same worker if no other can help.

## Cost

One more recall for such a slice.

## Test

`UncutBacklogTest.aRelaxedGroupsChildWaitsOnlyForItsOwnRange`.
