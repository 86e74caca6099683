# short-native-calls-lose-the-stream

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A Python handler that keeps the interpreter's lock for 0.4 s on each message loses its stream, so a second worker handles the same order at the same time, and the batch may never be committed.

- **Promises:** D3, P5; python.md: the handler "may even keep the interpreter's lock". It is a hole in the fix of [python-handler-starves-its-heartbeat](python-handler-starves-its-heartbeat.md).
- **Trigger:** two workers with default options, and a batch of 40 messages of one order, each of which takes one native call of 0.4 s. There is no fault.
- **Effect:** in 3 of 3 groups, a call began while the other worker's call had the same messages, within its timeout. In 65 s the 40 were handled 80, 120 and 200 times, and the last group had committed none.
- **Control:** the batch takes one native call of 16 s.

## Cause

A heartbeat and its answer pass through several Python threads (the ticker, gRPC's request and polling threads, the reader), and each waits for the lock behind one or more of the handler's calls. So the round trip takes over 2 s.
`_member._Stream.on_tick` discounts only a gap of over 1 s between two of its own ticks, and even then charges 0.6 s for each. It raises `SilenceError` ("the gateway is silent"), which closes the channel whose pings kept the worker alive. The vouchers starve in the same way.
In a probe on crowded cores, calls of 0.2, 0.8, 1.2 and 3 s lost streams too, and some were ended by the gateway, with "the client has been silent for 2 s".

## Fix

A worker does not give up a silent gateway while a call is within its timeout, nor for 1 s after one ends. It could open no other stream before then anyway, and its vouchers start as before.

## Cost

After a long call, a worker leaves a dead gateway up to 1 s later.

## Test

`test_a_starved_reader_keeps_its_stream_during_a_call`, in `clients/test`, and [its script](../../testing/repro/gateways/short-native-calls-lose-the-stream).
