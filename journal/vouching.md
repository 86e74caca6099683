# Vouching for a worker whose gateway has failed

## The problem

A gRPC worker's identity and leases lived in its gateway. When that stopped, leaders gave its slices away 2 s later, though the worker was alive and in a call ([the bug](bugs/gateway-restart-overlaps-calls.md)).

## Options

Only the last was built. The others were rejected by reading.

| option | why not |
| --- | --- |
| Only drain for longer | It does nothing for a kill, a freeze or a cut. A client sets its own timeout, so it could keep a node from stopping |
| Resume the worker at another gateway | That gateway would need the old one's grants and calls. Leaders order statuses by the sender's clock, and two gateways' clocks have no common origin |
| Give up a silent gateway sooner | A lease and the limit on silence are both 2 s. A shorter limit would repeat batches at every pause, and starve a slow link |
| Have other gateways say only that the worker is alive | Chosen |

## The design

A leader already keeps a slice with a worker that it still hears from. So a `Voucher` sends a status under the worker's ID, with a stamp that is older than any other. It moves the time at which the worker was last heard, and nothing else.
A false alarm is harmless, so the client can begin after 600 ms of doubt, while it keeps its stream. It asks two gateways at once, since there is no time to try them in turn.

A voucher takes the list of nodes from its own node. Fetching a map needs the controller, whose leader may be the node that failed.
A gateway that is cut off from its peers still answers its client. So its answers say when a lease is overdue, and the client takes that as doubt too.

A gateway used to return the slices of a silent client at once. That client may only be cut off from this gateway, so those with open batches now lapse.

## When a handler starves its client

A handler that keeps Python's lock, or blocks Node's event loop, lets its client open no stream. So the clients opened a *standby* before the first call. But they could not replace it during a call, and opened none behind a balancer ([the bug](bugs/starved-handler-has-no-standby.md)).

| option | result |
| --- | --- |
| Leaders keep a slice with an open batch until `handlerTimeout`, unless its worker is seen to end | Built [as a trial](trials/hold-until-timeout.patch). A lost zone stalls a sound group for the whole timeout: see below |
| The same, only for a worker that its gateway has seen starving | Not built. It misses a gateway that dies as the call begins, and a restarted leader would have to remember it |
| A standby on every gateway | Not built. A rolling restart still outlasts them all, and each costs a stream for ever |
| gRPC's own retries reopen the standby, with no Python | Not built. They stop at five attempts, and at the first answer |
| Vouch from where the handler cannot starve it | Chosen |

The first was the favourite, since it deletes the most. But when a worker dies with its gateway, nobody sees it end, and a leader cannot tell it from a starved worker whose gateway died. Only something on the worker's own machine can.

`python3 testing/repro/gateways/lost_zone.py CHECKOUT` kills one of three zones' node and Python worker together, under 200 sends a second. The runs alternated, on three busy cores. The timeout was the default of 30 s.

| leaders | longest wait from send to call, in three runs | of 3,000 messages, waited over 5 s |
| --- | --- | --- |
| as they are | 3.8, 2.7 and 4.1 s | none |
| with the trial | 30.6, 30.5 and 32.4 s | 292, 196 and 560 |

The trial changes only the leader's wait. A whole version would let a worker that survives give its slices back, which does nothing for this one.

### Plans

At each tick, and as each call begins or ends, a worker sends its vouchers a *plan*: vouch from this time until that, unless another plan comes first. It begins at once if the gateway is in doubt, and otherwise when the next tick is overdue. It ends at the call's timeout.
So a starved worker need do nothing. Two vouchers start, even at one address, and go from gateway to gateway as they fail. A stream lingers for 1.5 s, so that back-to-back calls do not have a gateway dial every node for each.

TypeScript's vouchers run on the thread that already carried its streams. Python has no thread outside its lock, so they run in a child process, the *watchdog*, which all of a process's workers share.
It reads plans from a pipe, and ends when that closes. It has [a twin](bugs/killed-watchdog-overlaps-a-call.md), which the costs below do not count. So it dies with its worker, and a lost zone's slices move after one lease, as before. On Linux it does not vouch for a process that has been stopped by a signal.

### Python's two children

While a process has workers, it runs a child and that child's twin, with the same interpreter and `sys.path`. Either keeps their calls' messages if a gateway fails, whatever holds the lock. One that is killed, or has been frozen for 2 s, is replaced once the lock is free, and before another call begins. On Windows there is no twin, and a frozen child is not replaced.
**If both are killed during a call, Linux kills your process too,** so that no other worker's call overlaps it. A container's first process (PID 1) exits with status 60 instead, through the signal `SIGRTMAX-4`: do not use that signal there.
On other systems, or if one is frozen and the other fails before it has been replaced, the worker counts as failed. If Python is embedded or frozen, name an interpreter that can import `braid` with `multiprocessing.set_executable`.
A call that keeps Python's lock, or blocks Node's event loop, is vouched for though nothing has failed. Two streams, or four in Python, then tell every node of its worker four times a second.

### Cost

- The watchdog takes 32 MB resident, of which 22 MB are its own share. A worker's first call came after about 0.3 s, and after 0.12 s at best without it.
- With one message in a call, a Python worker made 857 to 1,430 calls a second, against 555 to 1,152 before: four runs each, in turn, on busy cores. So a plan's cost is lost in the noise. The watchdog took under 0.3 s of CPU for its start and 4,000 calls. TypeScript was not timed.
- A Python that is embedded or frozen must name an interpreter.
- A starved call has two vouchers, where it had one. An idle worker has one stream, where it had two.
- A Node event loop that is stuck in a call keeps its messages until `handlerTimeout`, as a Java handler does, and not for about 10 s.
- Gateways keep `standby` and `pings_vouch_millis`, which are part of the gRPC API.

## What it does not cover

- The call's result is lost with its stream, so the batch comes again, after the call has ended.
- A worker that reaches no gateway within the lease has failed, as a Java worker has that reaches no node.
- A voucher dials every node. That was tried on three nodes, and not on hundreds.
