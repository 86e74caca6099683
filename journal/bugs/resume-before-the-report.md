# resume-before-the-report

- Status: fixed
- Class: Wrong answers
- Found by: the last audit of round two's refused work, whose fault this code had too

## How it showed

Five sends of an order failed together. The application heard of three and called `resume`, and two later messages were stored after a gap of five.

## Cause

A sub-key's failures are decided together and reported one by one, and `resume` gave up all of them.

## Fix

`resume` gives up only those whose futures are complete. The rest keep the sub-key paused until the application has answered them too.

## Cost

A `resume` that races the reports may have to be called again; the next `send` says so.

## Test

`FailedSendsOrderTest.resumingGivesUpOnlyTheFailuresThatHaveBeenReported`.
