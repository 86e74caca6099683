# Messages that kill or hang their workers

## The problem

Everything that Braid did about [a failing message](poison.md) began with its worker's report. A message that ends its worker's process makes none, so its slice stopped for good, [unlisted and unskippable](bugs/message-kills-its-worker.md).
One that hangs its handler is reported, but a call cannot be stopped, so it [took every worker of a small group](bugs/hung-call-takes-every-worker.md).

Format 6 was frozen, so nothing new could be stored or sent. And a wrong name is dangerous, since an operator may skip it.

## Finding a message that kills

Only the last option was built.

| option | verdict |
| --- | --- |
| List the first message of a slice that has lost workers | A worker dies with all its slices and its latest progress, so most would be sound |
| The worker reports each suspect call, and waits for an answer | Exact. But it needs a new frame, or a lease for an answer, which comes every 200 ms. Older clients would gain nothing |
| The leader sends one message at a time, until the slice has passed what the lost workers had | That may be a megabyte. With calls of 100 ms, a sound slice would crawl for a quarter of an hour after two kills |
| **The same, in steps that grow by a 32nd of what has been handled** | Chosen (`Steps`). 10,000 messages take some 230 steps. A death in a larger step starts again from there, in a stretch that is 32 times shorter |

A step is an ordinary urgent page, so it works for every client, and for dead letters that are replayed. Copiers are left out, by their groups' names: they die for their buckets' sake, and never look at a message.

Other slices of the same worker are in steps too, and their messages are alone at the same death. Three rules tell them apart. A message that has been blamed waits for a random part of 2 s. It is sent only to a worker that was heard in the last 300 ms. And it is listed only at its third death.
A sound one can still be listed, if deaths take long enough to overlap its turn. It leaves the list at its next attempt.

The listed message is then a failing message like any other: it gets a slice of its own, holds off seals, and can be passed, skipped or dead-lettered. No attempt of it counts towards `--attempts`.

## A call that never returns

| option | verdict |
| --- | --- |
| Interrupt the call, or make another beside it | Sockets ignore interrupts, and a handler is promised no more calls than it asked for |
| Stop the worker at its last call's timeout | A database that stalls for 31 s would stop every worker |
| The leader tells a worker to stop, only when no other is left | It spares groups with no supervisor, but needs a new frame, and leaves hung workers in place for ever |
| **Stop it after a further minute with no room for a call** | Chosen |

Stopping is useless unless the process ends. Java's hung thread would have kept its JVM alive, so it is now a daemon, and another thread does that until the worker stops. Python's threaded worker makes calls on the thread that would raise, so on the main thread it exits.
A gateway ends the stream as unavailable, so older Python and TypeScript clients wait for their calls as before.

The rule that spares half of a group counted only workers that were still connected. Once they stop, the message would have gone on to the rest. So one that has stopped counts until another joins.

## Attempts that cost a worker

Never trying again would make a fixed handler wait for an operator. So the pause doubles from 15 s, or from a minute for a hang, to 8 minutes (`StoppedWorkers`).

A leader repeats what it has found to its followers each second, in the `Hung` message that existed. A node of an earlier build ignores one for a worker that it does not know. A new leader lists the message at once, and tries it at once: resuming the pause would let frequent hand-overs put it off for ever.

## Wrong guesses

The first version took a slice's `sent` offset for what its lost worker had. That passed the old test, whose workers lose power. With workers that are killed it found nothing in 288 deaths: the leader had rewound that offset to resend, and found the connection closed.

The Java worker first measured its minute by the clock. A tester (a model) saw that a pause of the process during a call would then stop a sound worker as it woke. It now counts its ticks, as the other clients do.
