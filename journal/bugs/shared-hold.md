# shared-hold

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

While one topic sent 16 MiB to lanes that do not exist, another's append to a child that was about to open was refused, and not held.

## Cause

`Intake` held the appends of all topics against one limit.

## Fix

A topic may hold only as much as is still free of 32 MiB. Alone it has its 16 MiB, as before, and it leaves as much for the others.

## Cost

A leader may hold up to 32 MiB, and not 16, while several topics fill it.

## Test

`SharedHoldTest`.
