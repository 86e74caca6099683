# commands-fill-the-disks

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop;** D7, D9, N36, G1.7.
- **Trigger:** a client with 8 empty topics and 200 groups repeats an `alterTopic` that changes nothing, within the limit of 200 calls a second, beside light payments.
- **Effect:** 2,301 alters took 231 MiB of every disk in 13 s, and filled them. 75 s after the client was stopped **and its topics deleted**, 246 MiB were used for under 1 MiB of messages, and payments were still refused. By the code that lasts for the payments' retention. The disks filled in 4 runs of 4. In one, 34 MiB came back, and payments went on.
- **Control:** one alter a second. Payments are saved.
- **Cause:** each change writes the whole catalog into every log (`Housekeeper.java:82`), against no quota. Only records count as garbage (`Compactor.java:238,362`), so one retained message keeps 64 MiB of commands.

## Fix

A closed segment whose records are under an eighth of it is rewritten after 5 s, or at once on a full disk. Segments of under 1/64 of the full size are left to merges. So commands take only the open segments and the last few seconds' worth.

**Cost:** each change still writes the whole catalog into every log. A follower that is over 5 s behind such a segment copies it, and does not replay it.

## Test

`BusyCatalogTest`. [Its script](../../testing/repro/storage/commands-fill-the-disks.py) passes.
