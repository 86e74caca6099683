# short-outage-copies-everything

- Status: fixed
- Class: Delays
- Found by: a model that tested fb4bf858 with data

## How it showed

One of six nodes was down for 35 s, and came back with its 137 MB whole. The others copied 91 MB anyway. For a zone, 273 MB came back and 386 were copied.

## Cause

Every replica began to move after 30 s, whatever its size, and `Placement.repair` did not call that off. Once a zone was back, its replicas' replacements were in the wrong zone, and moved again.

## Fix

A log waits as long as its copy would take, and a move is called off when the old replica returns: see [outages.md](../outages.md).

## Cost

After a real loss, a large log has two copies for up to 4.5 minutes longer.

## Test

`ShortOutageTest`, and the script of this name.
