# Leads that nobody has shown

Models read these in the code, or saw them once. None has been repeated, so none has a bug's page.

| area | lead |
| --- | --- |
| workers | A long call from a lost history may overlap another worker's. A worker whose first tunnel fails may lose its slice |
| groups | A passed sub-key is not listed while its child's log is down. Children may overtake a passed parent for 100 ms after an outage, or 2 s if they are cut off |
| stamps | An offset that is over 256 leaders old is believed |
| producers | If a relay loses a conflicting append and not the next, that one may be stored. An honest replay may be called skipped if its lane's parents have been retired: 20 random lineages did not show it |
| producers | With three clusters of `record/mix.py` on four cores, two runs ended with named sends that had no answer. In one, 136 sends failed for good as unknown, past a producer window of 20 s |
| copies | An older relaxed group that is named like a mirror's is left behind by a switch, which names it |
| reads | Each read at a lane's end commits an entry, which may use up a full disk's reserve |
| nodes | `MembersCheck` counts a restart only once it has an epoch. A replica that was cut off may serve beside one retired disk, while a second has testified and has yet to take one |
| nodes | Once, with `node/directory` unopenable on all five nodes, one ignored the controller's node as newer |
| switches | On busy cores, `mirror switch --wait 12s` ran for 100 to 300 s, in `Tracker.settled`. Once, a worker was wrongly told that its group was deleted |
| rollbacks | An incomplete final copy ends with 70, not 2. Once, a read just after "now has all its messages" lacked 17 copies |
| full disks | `LeaseRenewer` commits entries with no check for room, so workers may use up the reserve |
| dead letters | A repair's merge might inherit one parked ID twice |
| failures | One message that keeps timing out may delay a worker's other retries by 30 s (`Scheduler.retriesYieldUntil`). SIGTERM to the whole process group of `consume --exec` may leave a sound message listed as stuck. `Balancer.onUncut` may pass 256 slices |
| upgrades | Once in five runs, the format was raised just after a node was killed. A heartbeat is believed for 2 s |

These scripted tests pass on the default seed, and fail on a5a6928b with another `-Dbraid.seed`. So they may fail when any trace moves.

| test | seeds that fail on a5a6928b |
| --- | --- |
| `BacklogTest.thirtyTwoSlicesCostOneScan` | 1 of 10 |
| `DeferredSegmentsTest.aDeleteFreesItPromptlyHoweverManySegmentsItLacks` | 5 of 40 |
| `FullBufferTest.oneThatTakesTheWholeBufferDelaysNoOtherKey` | 2 of 40 |
| `ReliefTest.lanesThatWereShedStayAwayWhileTheirLoadLastsAndThenGoHome` | 2 of 30 |

The set-up of `LostChangeTest` failed on one commit, and passed on later ones. It was not traced.

`lost-with-the-controller nodes`, of `LostNewsIT`, once missed its set-up ten times in a row. It needs a split to choose an added node's log, and a split takes the logs that answer first, as on a5a6928b. It set up at the first try on quiet cores, and at the third on crowded ones.
