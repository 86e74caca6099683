# large-segments-on-full-disks

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

With segments of 128 MiB or more, a delete frees nothing.

## Cause

Every disk is full, and a topic with three tenths of the bytes is deleted. It shares its segments with another.

`RewriteBudget.availableBytes` lends a quarter of the free space, which on a full disk is a quarter of the reserve. `Compactor.planRewrite` passes over any segment that retains more. `segment-bytes` may be up to 1GiB whatever the reserve is, and from 128MiB on the delete frees nothing. The control has the default ratio, a reserve of four segments.

## Fix

A rewrite that is alone on its node may borrow seven eighths of the free space, and is now charged for its index too. The reserve is at least two segments, and a node that is given less refuses to start.

## Cost

Defaults: with `segment-bytes` over 128MiB, `disk-reserve-bytes` is twice that. A node whose settings give a smaller reserve needs them changed.

## Test

`LargeSegmentsOnFullDisksTest`, `ServerSettingsTest`.
