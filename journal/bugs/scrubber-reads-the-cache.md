# scrubber-reads-the-cache

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer** of health, which lets damage gather; A2, G1.14, O2.
- **Trigger:** a block of a closed segment goes bad on the device, while the file is in the page cache. The script does that to another block on each node in turn, 35 s (three passes) apart, and then reboots them.
- **Effect:** 0 of 3 nodes notice, and health ends with 0. After the reboot no replica can be mended, since only whole files are fetched. 2 runs of 2. In one, `read` then got 3,166 of 10,000, though each message is intact on two disks. In the other, a group got all.
- **Control:** the file is also dropped from the cache. 3 of 3 are mended, and all is read.
- **Cause:** `Scrubber.java:192` reads through the cache, and its passes keep the pages there. If the retained data fits in memory, the device is never read.
- **Fix:** scrub with `O_DIRECT`, or evict each stretch before reading it. Mend by blocks.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/storage/scrubber-reads-the-cache.py).
