# revoked-while-idle

- Status: fixed
- Class: Delays
- Found by: `AccessIT.aRevocationCutsOffThoseAlreadyConnected`, on a crowded machine

## How it showed

A producer's token was revoked. Its next send failed only at its deadline, with "not written: the deadline passed: cannot reach node 1". It should fail at once, and say that the token is revoked.
The client of 3f21eac3 does the same if the send comes 8 s after the revocation.

## Cause

This is from reading the code. A producer believes a denial only once several nodes have denied that outbox. It goes round a node that refuses it only by one that has welcomed it (`NodeRouter.detourTo`).
Once every node has read the new rules, none welcomes it, so only the leader's denial is ever counted.

## Fix

The nodes that refuse its hellos now count too.

## Cost

None.

## Test

`AccessIT.aProducerThatWasIdleIsToldOfItsRevocation`.
