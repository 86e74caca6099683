# dead-nodes-backoff-delays-librdkafka

- Status: fixed
- Class: Delays
- Found by: the check's timetables `kafka` and `kafka_python`, on a5a6928b

## How it showed

On quiet cores, librdkafka's writes waited 10.2 and 9.9 s after their gateway was killed, and once 9.5 s more with every node up.

## Cause

Every node called itself broker 0. librdkafka quadruples a broker's backoff at each failed connection, up to 10 s, and keeps it when the broker's address changes.

## Fix

[The nodes give librdkafka three IDs](../kafka-leader-ids.md), and each answer makes it hang up on the two that do not lead.
Faults in turn can still bring such a wait. That part is open, in [check-misses-its-times](check-misses-its-times.md).

## Cost

Two more threads in the client, and four more lines in `kcat -L`.

## Test

`BrokersIT.librdkafkaIsGivenAnotherIdByEachNodeAndHangsUpOnTheRest`, and those timetables. These are their longest waits, from one run for each cell:

| timetable | a5a6928b | since, on five cores | since, on three overloaded ones |
| --- | ---: | ---: | ---: |
| `kafka` | 10.2 s | 4.1 s | 7.1 s |
| `kafka_python` | 9.9 s | 3.7 s | 8.4 s |
| `kafka_cut` | 5.3 s | 4.4 s | 4.9 s |
