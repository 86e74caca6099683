# spring-boot

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

The client throws `NoClassDefFoundError` beside Spring Boot's Netty.

## Cause

Not traced yet.

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
