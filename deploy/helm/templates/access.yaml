apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-access
  labels: {{- include "braid.labels" . | nindent 4 }}
data:
  access.rules: {{ toJson .Values.access }}
