# workers-that-start-together-give-up

- Status: fixed
- Class: Stops
- Found by: a model, which tried ordinary operation on fb4bf858

## How it showed

One service started a worker, in a new group, for each of 250 topics of 8 lanes. After 30 s, 235 or more had stopped for good, with "timed out". Started in turn they all ran, after 69 to 162 s.

## Cause

At each change of the catalog, every lane searched the lists of all topics and groups several times, on each replica, and again in its leader's deliveries. Commands then took longer than an attempt waits, and their retries added to the queue.

## Fix

A log's `Catalog` finds a topic, a group, or a topic's groups by ID. On three cores of a crowded machine, the workers were then ready in 18 s in turn, and in 8 s together.

## Cost

Three small maps for each replica. A change is still one entry with the whole catalog, and still visits each lane once.

## Test

`CatalogTest`, and the script of this name.
