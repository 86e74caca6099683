# A start goes by measured age

**Decision.** A start at a time may land early, and never late. Each log keeps how its time has run against its uptime (`TimeHistory`).
The controller turns the start into an age, asks each of the topic's logs which time it had that long ago, and takes the earliest (`StartTimes`).

## The problem

A start was compared with timestamps, so it skipped whatever had been stamped too early. On real processes at 5e4459dc:

| clocks | missed |
| --- | --- |
| [three of nine are ten minutes slow](bugs/minority-of-slow-clocks.md) | 207 of 900 |
| [the operator's is ten minutes fast](bugs/seek-by-the-callers-clock.md) | 500 of 500 |

A better median mends only the first. It does nothing for the second, or [when most clocks are slow](bugs/seek-under-slow-clocks.md).

## Options

These were argued through with counter-examples, and only the last was built.

| option | why not |
| --- | --- |
| Each log places the age by itself | A parent that lands earlier than its child leaves a gap |
| Search the runs' summaries, which have uptimes already | A run may span an hour, and says nothing of the clocks inside it |
| Send the history in every heartbeat | An idle log has committed nothing lately, and a leader's uncommitted time does not bind its successor |
| Always go back a tenth further | With right clocks, a seek to yesterday would repeat 2.4 hours of payments. Only an age does this, since it names no exact moment |
| Take a time of day's age from the median of the clocks | It skips when most are slow. The latest clock can only repeat |
| **Ask the logs, which answer after a commit** | A start at a time costs each of the topic's logs one entry |

The history has 16 spans. A new one begins when the time's lead over the uptime has moved by 2 ms. When there are too many, the two whose union errs least for its age are joined.
Joining by error alone would let sixteen old outages hold every span for ever, and blur all later times.

## What it costs

- Uptime leaves out the time in which a log was down. A start from before an outage lands early by that outage. Slow clocks that were put right look exactly the same.
- One fast clock makes a time of day land early by its error. Health names that clock, the command says where it landed, and an age is unaffected.

## What is left

- A time of day needs one right clock. If that is only the caller's, the request's own time in transit is not counted.
- Clocks that are all slewed, and never set, move their monotonic clocks alike, and leave no trace. An age has its tenth for that, and a time of day has not.
- Messages of format 2 have no history. Their timestamps are believed, as they were.

## The median

A node talks to about five peers, so three slow clocks were a majority for some. Each reading now carries the median that its sender hears, and of how many clocks. A node follows the widest, which is the controller's.
Only medians of clocks heard directly are passed on, so none can circle.

A reading also echoes the receiver's last stamp, which bounds its time in transit. A peer's clock is then a range, and counts as the point in it nearest the node's own.
A first reading has no echo. It counts as it stands, so that a node that starts with a fast clock stamps nothing by it, but it blames nobody.

## A wrong guess

We expected an age of 20 s to land at most 2 s early with every clock slow. It landed over 4 s early. We blamed logs that had dropped to half speed at different moments, and eased `StartByAgeTest` to 8 s.

That was a second wrong guess. At half speed the lead falls at every entry, so the spans were seconds long, and a start fell back to the beginning of its span.
A log's time never runs at less than half speed, so the end of the span before gives a closer bound. With it, all three cases land 1.99 s early, as they do with right clocks, and the test has its first limits again.

## The check

`testing/check/run minority clocks eras` ran once, on three cores of a busy machine, where it asks for five quiet ones. Seeks (152,735 cases), log times (744,868) and health's blame held, as did every promise of safety that was judged.
The 5 s did not hold in `minority`, where writes already waited over it before the clocks were set, or after the cold start in `eras`. The 50 ms was missed in 9 seconds of `eras`.
