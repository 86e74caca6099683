# disk-lost-at-founding

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e
- Summary: If a founder's machine is lost during the founding, or its disk while another founder is late, the cluster never forms. A log that loses a founder just as it forms may need a vouch
- Fix: tried

## How it showed

A founder waits for the destroyed one.

## Cause

A founder takes no part until both others have testified, like any replica that starts. If one is destroyed first, the other two wait for it. The controller founds any other log afresh, but its own founders are fixed by the seeds. Starting the lost founder again, empty and under its own ID, ends the wait.

The second round of the inquiry ([readmitted-disk](readmitted-disk.md)) has made that moment a few milliseconds longer. In them, two founders of any log may also elect a leader while the third has yet to hear from one of them.
If that one is then destroyed, the log stops until an operator vouches for the third. Seed 2876 at 04b14664 showed it, in a log that was founded for added nodes.

Letting the seeds lose disks during the founding showed two more forms:

- The controller's log holds its first election without waiting for a late founder (`RestartCheck.awaitsFounders`), which then passes for wiped. If one disk is lost before that founder has the log, two count as lost, and the log never opens.
- A founder that is replaced under its own ID at another address, before the others have heard from it, is not taken for that founder, since the seeds name the old one. This has no test.

## Fix

None. It loses nothing, and a founder that is started again, empty and under its own ID, ends the wait.

`braid cluster init` makes it rarer. It begins only once all three founders answer, names one that does not, and tells one that restarts again. In `InitTest`, a founder restarts at each of 22 moments, with its disk and without, and the cluster always forms.

- **Doing without the third's testimony** was not built, since it is not safe. Two empty disks cannot tell a new cluster from two unmounted volumes, and would found a second one whenever `--format` was repeated and the intact node was out.
  To skip only the second round would close a few milliseconds, and let two machines with one ID each elect a leader beside one other founder.
- **Built and run: the controller's first election waits until every founder has the log,** as those of other logs do. A late founder then cannot pass for wiped.
  But in the simulator, a founder whose disk hung after it had testified, and which was then destroyed, stopped the founding, and no vouch helped. Today that cluster forms. One stop would only replace another, so it was not kept.
- **Letting two lost founders count each other while no cluster ID is known** was thought through, and not built. It would pass the second marked case, but covers only the first commit. To cover the rest, the controller must wait for a late founder, which is the stop above.

## Cost

None yet.

## Test

`SlowFoundingTest.aClusterIsFoundedThoughAFounderIsDestroyedMeanwhile` and `…OneFounderIsLateAndAnotherRestarts`, marked. The seeds count the second apart, and also a third founder that waits for a destroyed one (`KnownStops.matchFounders`).
