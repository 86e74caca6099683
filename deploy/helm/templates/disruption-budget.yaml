apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "braid.labels" . | nindent 4 }}
spec:
  # Any two nodes may hold replicas of one log, which needs two of its three.
  # Not maxUnavailable: Kubernetes would count only the zones that have a pod just then.
  minAvailable: {{ sub (include "braid.hosts" . | fromJson | len) 1 }}
  selector:
    matchLabels: {{- include "braid.nodeLabels" . | nindent 6 }}
