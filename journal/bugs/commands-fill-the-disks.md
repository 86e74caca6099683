# commands-fill-the-disks

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop;** D7, D9, N36, G1.7.
- **Trigger:** a client with 8 empty topics and 200 groups repeats an `alterTopic` that changes nothing, within the limit of 200 calls a second, beside light payments.
- **Effect:** 2,301 alters took 231 MiB of every disk in 13 s, and filled them. 75 s after the client was stopped **and its topics deleted**, 246 MiB were used for under 1 MiB of messages, and payments were still refused. By the code that lasts for the payments' retention. The disks filled in 4 runs of 4. In one, 34 MiB came back, and payments went on.
- **Control:** one alter a second. Payments are saved.
- **Cause:** each change writes the whole catalog into every log (`Housekeeper.java:82`), against no quota. Only records count as garbage (`Compactor.java:238,362`), so one retained message keeps 64 MiB of commands.
- **Fix:** count as garbage all of a segment that is no retained record, once that is most of it. Commit nothing for an alter that changes nothing (`Decisions.java:204`), and adopt differences.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/storage/commands-fill-the-disks.py).
