# sigterm-abandons-the-program

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** N65 ("at SIGTERM it waits for outstanding answers"), D3 ("even while a worker leaves").
- **Trigger:** SIGTERM to `consume --exec` while its program has over 30 s of work in hand: a quick program has 128 messages, and slows to 0.6 s each. No message is near its timeout.
- **Effect:** `consume` ends after 30 s, and leaves the program running. That handled 77 more messages from its pipe, beside the next worker: 73 of them after that worker had handled *later* events of the same order.
- **Runs:** 2 of 2. **Control** (0.1 s each): 0.
- **Cause:** `SinkFeeder.java:80,97`. The hook waits one message's timeout for all 128, and then lets Java halt without `ProgramSink.kill`.
- **Fix:** wait while answers keep coming (`sink.failure()` is empty), and kill the program whenever the hook gives up.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/groups/sigterm-abandons-the-program.sh).
