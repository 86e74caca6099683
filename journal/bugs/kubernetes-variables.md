# kubernetes-variables

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

An injected `BRAID_SERVICE_PORT` stops the node.

## Cause

`GivenSettings` refused every unknown variable that began with `BRAID_`. Kubernetes sets several of those in each pod beside a Service named `braid`.

## Fix

The variables that Kubernetes derives from a Service are passed over. No setting has such a name, and a test keeps it so.

## Cost

A mistaken `BRAID_PORT` is no longer reported.

## Test

`ServerSettingsTest.theVariablesOfAKubernetesServiceAreNoSettings`.
