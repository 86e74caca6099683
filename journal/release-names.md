# Releases' names

Six releases called themselves 0.1.0, so their archives, images and jars had the same names, and the manual used commits. [The changelog](../CHANGELOG.md) now names them, and this one is 0.3.0.

## One source for the version

| option | judgement |
| --- | --- |
| Maven's `${revision}` | Not tried. Published poms would need another plugin, and Python, npm and Helm would still have their own |
| A test that compares every file | Not built. It finds a difference, and mends none |
| `deploy/release --set-version` | Chosen. It made this change. The build then copies each package by its whole name, so one that was missed fails it |

The version is in no stored byte. It is sent only in a node's report, and the traces of seeds 1 to 10 did not change.

Four scripts found a jar or a package by a wildcard. With an old build still in `target`, `braid` would have put both versions on the class path. They now name the version, or delete the old file first.

`deploy/release` took 114 s on two cores. The demo then ran from its archive, in another folder: 41,365 messages sent, acknowledged and delivered, and none again. On two cores it missed its bound on latency, with 856 ms in the worst second.

## Freezing format 6

Adding 6 to `GoldenBytesTest` was not enough: the sample topic of that format takes no appends, so the sample log stayed empty. That log now uses the topic of format 5, and gains an append that confirms. The files of formats 4 and 5 are unchanged.

In the sample folders with checkpoints, 66 of 78 segments' files are compressed. No sample folder has forwarded outputs, a partitioned copy or an announcement: only the golden bytes of their records hold those. `history.sh` uses nothing that is new in format 6.
