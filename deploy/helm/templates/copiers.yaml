{{- if .Values.copiers }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-copiers
  labels: {{- include "braid.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.copiers }}
  selector:
    matchLabels: {{- include "braid.labels" . | nindent 6 }}
      app.kubernetes.io/component: copier
  template:
    metadata:
      labels: {{- include "braid.labels" . | nindent 8 }}
        app.kubernetes.io/component: copier
    spec:
      {{- include "braid.pod" . | nindent 6 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: {{ .Values.zoneLabel | quote }}
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "braid.labels" . | nindent 14 }}
              app.kubernetes.io/component: copier
      containers:
        - name: copier
          {{- include "braid.container" . | nindent 10 }}
          args: [partitions, run]
          env:
            - {name: BRAID_SEEDS, value: {{ include "braid.seeds" . | quote }}}
            - {name: BRAID_CREDENTIALS, value: /etc/braid/admin}
            - {name: JAVA_OPTS, value: -XX:MaxRAMPercentage=60}
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          volumeMounts:
            - {name: admin, mountPath: /etc/braid/admin, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: admin, secret: {secretName: {{ .Release.Name }}-admin, defaultMode: 0440}}
{{- end }}
