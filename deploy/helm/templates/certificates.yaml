{{- $certificates := dict "admin" (dict "commonName" "admin" "usages" (list "digital signature" "client auth")) }}
{{- range $id, $host := include "braid.hosts" . | fromJson }}
{{- $names := list $host (include "braid.domain" $) }}
{{- $usages := list "digital signature" "client auth" "server auth" }}
{{- $_ := set $certificates (print "node-" $id) (dict "commonName" (print "braid-node-" $id) "dnsNames" $names "usages" $usages) }}
{{- end }}
{{- if .Values.issuerRef }}
{{- range $name, $spec := $certificates }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "braid.labels" $ | nindent 4 }}
spec:
  secretName: {{ $.Release.Name }}-{{ $name }}
  issuerRef: {{ toJson $.Values.issuerRef }}
  privateKey: {algorithm: ECDSA, encoding: PKCS8, rotationPolicy: Always}
  {{- toYaml $spec | nindent 2 }}
{{- end }}
{{- end }}
