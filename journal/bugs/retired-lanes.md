# retired-lanes

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Stale producers get a whole map for each append, and wait 9 s or more.

## Cause

As `RetiredLanesTest`, on real processes: 150 producers wake, and each sends 100 messages to a range whose 32 lanes have since been merged and retired. The topic has 2,000 lanes.

`Intake.gone` answers each append with a whole map, which it builds on the node's loop. For a relayed append it does so however many replies are still unread. Once the loop is a second behind, direct producers resend through relays too, and after 3 s they drop their connections and the answers on them. The producer window is short only so that the lanes retire soon.

## Fix

No lane spans two starting lanes. So a retired lane now names only the open lanes in the range of its starting lane, which is one lane unless that is split just now. The answer is shared for 20 ms, and sent once for each round of an outbox, as a sealed lane's is.

## Cost

None. The refusal has the same form.

## Test

`RetiredLanesTest`, `RetiredLanesIT`.
