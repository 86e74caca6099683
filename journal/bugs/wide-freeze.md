# wide-freeze

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A leader's death during a wide merge freezes the key for over 5 s.

## Cause

A key that has split twice, over some 145 of 300 logs, merges back. One of those logs' leaders is killed as the merge begins.

`Sealer.begin` sends each `Reserve` once, so the dead leader's successor never hears of it. `Sealer.patienceNanos` waits 150 ms for every four logs asked, with no ceiling unless the home log is behind. All that time the key's lanes in every other log stay frozen.

## Fix

A seal waits 2 s at most for the logs that it asks, however many they are. The merge is then called off, and tried again later.

## Cost

A merge over more than 53 logs is called off if one of them takes over 2 s to answer.

## Test

`WideFreezeTest`.
