# direct-reads-come-from-the-cache

- Status: fixed
- Class: Wrong answers
- Found by: a tester of fb4bf858 (a model)

## How it showed

On ext4 with `data=journal`, a bad block went unnoticed for over 50 s, until its file was dropped from the page cache. With default options it was noticed within 10 s.

On XFS with blocks of 16 KiB no read was direct, and each step of a scrub dropped the whole segment from the cache.

## Cause

`DeviceReader` took a successful `O_DIRECT` read to have reached the device. ext4 serves it from the cache if it journals data, or encrypts the file in software. The reader also aligned to 4 KiB, and the JDK demands the file system's block size.

## Fix

It reads directly only where `statx` says that such reads are supported, and aligns them to the file system's blocks, of up to 64 KiB. Elsewhere it drops the 2 MiB around each read from the cache, and no longer the whole file.

## Cost

Linux before 6.1 does not say, so there a scrub drops what it reads from the cache. The effect on readers of a backlog has not been measured. Encryption has not been tried.

## Test

`DeviceReaderTest`, and [its script](../../testing/repro/standbys/direct-reads-come-from-the-cache). Both need loop devices.
