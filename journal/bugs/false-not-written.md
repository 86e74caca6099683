# false-not-written

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

After a TLS error, "not written" is said of a stored message.

Trigger: with TLS, a producer dials a node again, and a bit is flipped in the first thing that the node sends after the handshake. That goes on until a send's deadline. Effect: the send fails as "not written", and is stored. An application that believes the error and sends it again stores it twice.

## Cause

`Handshake.exceptionCaught` turns any TLS error before the node's first frame into a goodbye, even after `attach` has let the appends out. `ProducerCore.onGoodbye` takes a goodbye before the welcome as proof that the node read nothing.

## Fix

Only a denial in place of a welcome, which comes from the node itself, proves that it read nothing. After any other goodbye the sends stay in doubt.

## Cost

A send that reaches its deadline at a node which is unavailable to it (TLS fails, or it is of another cluster) ends as "unknown", not as "not written".

## Test

`DamagedWelcomeIT`.
