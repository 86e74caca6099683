{{- define "braid.labels" -}}
app.kubernetes.io/name: braid
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "braid.nodeLabels" -}}
{{ include "braid.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{/* The name of a zone's StatefulSet, given (list $ zone). */}}
{{- define "braid.set" -}}
{{- $name := printf "%s-%s" (first .).Release.Name (regexReplaceAll "[^a-z0-9]" (lower (last .).name) "-") }}
{{- if gt (len $name) 52 }}{{ fail (printf "%s is over 52 characters: shorten the release's name" $name) }}{{ end }}
{{- $name }}
{{- end }}

{{- define "braid.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{/* Each zone's first node, then its second and third. The first three found the cluster. */}}
{{- define "braid.seeds" -}}
{{- $seeds := list }}
{{- range $rank := until 3 }}
{{- range $zone := $.Values.zones }}
{{- if lt $rank (int $zone.nodes) }}
{{- $seeds = append $seeds (printf "%s-%d.%s:7400" (include "braid.set" (list $ $zone)) (add $zone.firstId $rank) (include "braid.domain" $)) }}
{{- end }}
{{- end }}
{{- end }}
{{- join "," $seeds }}
{{- end }}

{{/* Every node's host, by its ID, as JSON. */}}
{{- define "braid.hosts" -}}
{{- $hosts := dict }}
{{- $sets := list }}
{{- range $zone := .Values.zones }}
{{- $set := include "braid.set" (list $ $zone) }}
{{- if has $set $sets }}{{ fail (printf "zone %s is listed twice" $zone.name) }}{{ end }}
{{- $sets = append $sets $set }}
{{- range $rank := until (int $zone.nodes) }}
{{- $id := toString (add $zone.firstId $rank) }}
{{- if hasKey $hosts $id }}{{ fail (printf "two zones have node %s: set their firstId further apart" $id) }}{{ end }}
{{- $_ := set $hosts $id (printf "%s-%s.%s" $set $id (include "braid.domain" $)) }}
{{- end }}
{{- end }}
{{- if lt (len $hosts) 3 }}{{ fail "zones must list three nodes or more: see example-values.yaml" }}{{ end }}
{{- toJson $hosts }}
{{- end }}

{{- define "braid.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "braid.container" -}}
image: {{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
