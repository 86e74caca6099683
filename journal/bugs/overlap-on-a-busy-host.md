# overlap-on-a-busy-host

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

68 overlapping calls in three runs, with no worker paused or cut. The check's `tls` once had one too. It takes too little CPU.

## Fix

None has been tried yet.

## Test

Cannot be tested: it has shown only now and then, in `testing/repro/record/mix.py` on seeds 103, 113 and 402, with three clusters on five cores.
