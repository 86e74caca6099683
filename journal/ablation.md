# Turning rules off

**Decision.** No rule of the hot-lane detector is deleted. With each turned off in turn, the scorecard at first missed few of them.
But wherever we then wrote a load for a rule's own purpose, it missed that rule badly. So silence from the scorecard does not show that a rule is needless.

The aim was to go from about 200 constants in load control to 120. **That is missed**: by one count there were 198, and are now 220. Slices added 18, and merging and the delay signal 4.

Other keys' worst second, in ms, as the median and the worst of 8 or 12 seeds:

| turned off | ten general loads | a load for its purpose | scripted tests |
| --- | --- | --- | --- |
| a takeover cancels the debt (`Sample`) | no change | `cliff-after-a-lull`: 14 / 26 became **71 / 214** | pass |
| the spans of 10, 30 and 50 ms (`HotLaneDetector`) | not apart from the next row | `two-keys-at-once`: 26 / 27 became **51 / 68**; with only the middle span, 51 / 57 | pass |
| those and the cliff rule | `cliff-fast-workers`: 9 / 16 became 18 / 24 | | not run |
| the trend (`HotLaneDetector.rising`) | the flash sale splits at 333 ms, not 131, into twice the lanes | | not run |
| the debt (`Series`) | no change | none: simulated bursts fit in one step, and real ones do not | not run |
| the fallen-load rule (`Series`) | no change | no change for one key, which the takeover rule covers; several were not tried | pass |
| the slower trend, the limit on a young lane's children, a split's 10 ms deadline | no change | none written | a test needs the first |

Turned off together with most of the above, `Window`'s leap, the heaviest key's byte limit and the rule for leftover lanes failed no test that we could lay to them. Fresh resends after a merge are probably why `RepeatedSalesTest` failed.

## What would remove constants
- **Node health** (`NetworkProbe`, `PeerProbe`, `InboundLoad`, `Stalls`: 19). [The delay signal](delay.md) sees all that they see, and could ask for a leadership transfer.
  It cannot speak for the controller's log, which has no producers.
- **A send's age in `Append`**, in place of the debt, the takeover and the fallen-load rule (7). It would not hide an application's own pauses.
