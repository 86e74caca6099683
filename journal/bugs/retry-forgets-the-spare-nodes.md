# retry-forgets-the-spare-nodes

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

## How it showed

A copier outlives its only seed until its next passing failure. It then never starts again, though the cluster and the store both answer, and its process does not end.

- **Promises:** G5.3, O1 and N3; `Archiver` "starts again once both answer". It is a hole in the fix of [archive-depends-on-its-seed](archive-depends-on-its-seed.md), by which only "a process that starts still needs a seed".
- **Trigger:** one node of three, the copier's seed, is killed. The copier archives 100 more messages. Then its folder is read-only for 5 s.
- **Effect:** 77 and 80 s after the folder was back, the archive had 100 of 200 messages. The copier logs `not archiving payments, and trying again` every 11 s, and dials only the dead seed. `archive status` truly says that it is behind, with 0 copiers. Nothing is trimmed meanwhile, so the disks would fill.
- **Control:** the same faults, with three seeds. The archive had all 200 within 8 s.
- **It also shows on a5a6928b.**

It showed in 2 runs of 2 at fa7f3187. A mirror did the same, in one run: its source's seed was killed, and the standby was then down for about half a minute. With three seeds it went on.

## Cause

The spares are a field of `BlockingAdmin`, and `Braid.admin` makes a new one each time. `Archiver.run` and `Mirror.run` take a new admin at each attempt.
By reading, the attempt's new copiers and producer would also ask only `Contact.seeds`, as would any producer or worker that a long-running program makes after its seeds have gone.

## Fix

The spares are in `Contact`, which all of a `Braid`'s admins, producers, workers and copiers share. A call that is meant for one node has none.

## Cost

None was seen. Only an admin's view of the cluster gives spares, as a copier's and a mirror's does. So a program that has never asked for one still needs a seed for each new producer or worker.

## Test

`LostSeedIT`, and [its script](../../testing/repro/standbys/retry-forgets-the-spare-nodes), whose archive had all 200 messages 7 s after its store was back.
