# answer-for-another-producer

- Status: fixed
- Class: Wrong answers
- Found by: seed 810712 at 5e4459dc

## How it showed

A producer stopped for good, and said that a clone was using its ID. It had none.

## Cause

A relay that cannot dial a leader sends by the two nodes' usual connections, and the answers come back by node ID. The relay restarted, and numbered its clients from 1 again. So an answer for a client of its earlier process went to another producer. The digest kept that from passing for an acknowledgement, but a refusal has no digest, and could have made a stored send count as not written.

## Fix

Each outlet's detoured requests carry a random number, which the answers echo. The relay drops an answer with any other.

Random numbers for clients would have done too, but would lengthen every relayed request.

## Cost

About nine bytes on each detoured message.

## Test

`RestartedRelayTest`.
