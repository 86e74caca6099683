# stats-in-the-monitor

- Status: fixed
- Class: Stops
- Found by: a tester of the client

## How it showed

An application followed the documented retry, which sends under `synchronized (producer)`, and read `stats()` in that block. It deadlocked at send 400 of 2,000, and no later send was answered.

## Cause

`stats()` waited for the loop to count connections, without releasing the monitor. The loop takes that for every answer. `send`, `resend`, `flush` and `close` release it while they wait.

## Fix

`stats()` [no longer waits at all](stats-of-another-producer.md). The Javadoc now says that the application must not itself wait for the client there.

## Cost

See that page.

## Test

`ProducerMonitorTest`.
