apiVersion: v2
name: braid
description: A replicated message broker whose lanes split and rejoin under load.
type: application
version: 0.3.0
appVersion: "0.3.0"
# For a StatefulSet's first ordinal, and the label with a pod's.
kubeVersion: ">=1.28.0-0"
