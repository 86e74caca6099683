# no-log-time-through-grpc

- Status: fixed
- Class: Wrong answers
- Found by: the check's timetable `grpc`, on 9e969975

## How it showed

All 579,845 deliveries to Python and TypeScript workers had a `log_time_millis` of 0. Java's workers got the true time.

## Cause

The gateway never set that field. The check had missed it, since it kept one delivery of each offset, and the last was always that of a Java reader. This run ended before that reader began.

## Fix

The gateway sets it. The check now requires that every delivery of an offset has the same time (A1).

## Cost

Seven bytes for each delivery.

## Test

`MessagesTest`, which fails without the fix, and for any other field of a delivery that is left unset.
