# Defaults of the command line that lost data

A new user's first afternoon found three: [a comment that became a zone](bugs/comment-in-a-zone.md), [a pipe that counted as a handler](bugs/pipe-commits-unread-lines.md), and deletes that asked nothing.

## The file of settings

| Option | Verdict |
| --- | --- |
| Keep `Properties`, and strip comments afterwards | It gives no line numbers, and has already eaten backslashes and repeats |
| TOML or HOCON | By their grammars, each refuses the released `listen = 10.0.1.1:7400`. Not tried |
| A few patterns of our own, which refuse what is ambiguous | Chosen |

The fix had a trap of its own. `data = /var/lib/braid  # the NVMe` had made a folder of that whole name, so the right reading would start the node on an empty one. A node refuses to start while such a folder exists.

## Answers

Only an answer proves handling.

- **A process for each message**, judged by its status, needs no protocol, but pays an interpreter's start each time. Not built.
- **One `ok` a line, in order.** A stray `print` would answer for a message that was never handled. And if a message fails while its successor is already in the pipe, the sub-key is reordered. Not built.
- **The message's ID, in any order.** Chosen. Each message is an asynchronous call, so the worker's own scheduler keeps a sub-key to one message at a time, and retries and dead letters work as in Java.

A slice cannot move while one of its messages is unanswered, so a slow program must not be sent 128 ahead. The window starts at one, and grows only while answers come within a second. A program that stalls is killed: it would otherwise wake, and handle its input beside the slices' next worker.

## Pipes

`FIONREAD`, or `SIOCOUTQ` for a socket, says what the reader has yet to take, and `poll` whether it has gone. No event says that a pipe is empty, so the writer polls, once for each batch of up to 128 lines. A read with `--count` or `--idle` needs no flag, because scripts of the last release pipe those into `wc` and `sort`, and a dead reader makes it fail.

That does not make such a read safe. A Node.js reader of 5,000 messages was killed at its 100th, and restarted:

| | missed |
| --- | --- |
| 5e4459dc, with `--idle` and a pipe | 1,238 |
| now, the same way | 1,180, and the error gives the seek that brings them back |
| `--exec` | 0, and one was handled twice |

Emptying the pipe gained little by itself, because `readline` buffers far more than a pipe does. Committing only at the end of a read would be safe, but a worker is given no more than its buffer, and no child lane, until it commits.

## Speed

One node and the client shared three cores of a busy machine. The topic had 500,000 messages of 100 bytes, with uneven keys. Times include the JVM's start, and are single runs unless two are given, which alternated.

| `consume --json` | 5e4459dc | now |
| --- | --- | --- |
| to `/dev/null` | 6.7 s, 6.0 s | 6.5 s, 5.6 s |
| into `wc -l` | 7.7 s, 6.4 s | 5.3 s, 5.6 s |
| into Python that parses and prints, with `--idle 1s` | 8.5 s | 11.5 s by `--exec`; 11.9 s with Node.js |

`--exec --count` first took one message at a time, because a concurrent worker that closes finishes what it has overtaken, and so passes any count. 100,000 messages took 15.7 s. Now a concurrent worker with a small buffer takes all but the last 8,192, and a second takes those singly: 6.8 s.

## Deletes, and two founders

The command asks the leaders for each group's lag, and then deletes. A message may come between the two. Closing that gap needs every log to stop the topic's writes first, and to start them again on a refusal, which is a lot for a guard against a mistyped name.
Two founders keep one copy, and look like a replicated cluster, so they need `--unreplicated`. One node does not look like one, and needs no flag.

## Details that the manual leaves out

- `produce` refuses input whose only line ends are carriage returns. A range of saved lines in its report may include blank ones.
- A program under `--exec` whose answers take over a second is sent fewer messages, down to one. Once a message has ended it twice, the backlog of that lane goes first at each start, for up to 30 s.
- A file's or a pipe's lines are committed in batches of up to 128. To find half a line, `consume` needs the right to read its file.
- If a pipe's reader goes, `consume` ends with 1, and what was left in the pipe is delivered again. A reader that stops reading keeps its slices for 128 times `--handler-timeout`.
