# leases-use-up-the-reserve

- Status: fixed
- Class: Stops
- Found by: a reader (a model), and then shown in the simulator

## How it showed

On full disks, one idle worker took 350 bytes a second from the reserve, for one log. A reserve of 2 MiB was gone in 100 minutes, and a topic's delete then timed out. At that rate nine logs take the default reserve in a day.

## Cause

`LeaseRenewer` proved the lead by committing an empty entry five times a second, whatever room was left.

## Fix

A log with no room renews its leases by the heartbeats that [its reads use](reads-use-up-the-reserve.md). Both go through one `LeadProofs`, so that no proof rests on a round that began before its question.

## Cost

None while there is room. A full log still saves its uptime twice a minute, which is 0.2 MB a day.

## Test

`CurrentAnswersTest.anIdleWorkerTakesNothingFromTheReserve`.
