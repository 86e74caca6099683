{{- range $zone := .Values.zones }}
{{- $set := include "braid.set" (list $ $zone) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $set }}
  labels: {{- include "braid.nodeLabels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ $zone.nodes }}
  ordinals: {start: {{ $zone.firstId }}}
  # No node is ready until its peers run.
  podManagementPolicy: Parallel
  # Kubernetes would restart a node in every zone at once. The chart's `roll` restarts them safely.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "braid.nodeLabels" $ | nindent 6 }}
      braid-zone: {{ $zone.name | quote }}
  template:
    metadata:
      labels: {{- include "braid.nodeLabels" $ | nindent 8 }}
        braid-zone: {{ $zone.name | quote }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      {{- include "braid.pod" $ | nindent 6 }}
      priorityClassName: {{ $.Values.priorityClassName | quote }}
      terminationGracePeriodSeconds: 30
      nodeSelector: {{ merge (dict $.Values.zoneLabel $zone.name) $.Values.nodeSelector | toJson }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "braid.nodeLabels" $ | nindent 18 }}
      containers:
        - name: braid
          {{- include "braid.container" $ | nindent 10 }}
          args: [server]
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: BRAID_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: BRAID_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - {name: BRAID_ZONE, value: {{ $zone.name | quote }}}
            - {name: BRAID_ADVERTISED, value: "$(POD).{{ include "braid.domain" $ }}:7400"}
            - {name: BRAID_SEEDS, value: {{ include "braid.seeds" $ | quote }}}
            - {name: BRAID_CREDENTIALS, value: "/etc/braid/node-$(BRAID_ID)"}
            - {name: BRAID_ACCESS, value: /etc/braid/access.rules}
            - {name: BRAID_GRPC, value: {{ $.Values.grpc | quote }}}
            - {name: BRAID_KAFKA, value: {{ $.Values.kafka | quote }}}
            {{- if $.Values.kafkaConsumers }}
            - {name: BRAID_KAFKA_CONSUMERS, value: "true"}
            {{- end }}
            - {name: JAVA_OPTS, value: {{ $.Values.javaOpts | quote }}}
            {{- range $name, $value := $.Values.settings }}
            - {name: {{ print "BRAID_" ($name | upper | replace "-" "_") | quote }}, value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}}
            {{- end }}
          ports:
            - {name: braid, containerPort: 7400}
            - {name: https, containerPort: 8400}
          resources: {{ toJson $.Values.resources }}
          startupProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/braid}
            - {name: etc, mountPath: /etc/braid, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tmp, emptyDir: {}}
        # A template cannot name one pod's Secret, so each pod has those of its zone.
        - name: etc
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}-access}
              {{- range $rank := until (int $zone.nodes) }}
              {{- $node := printf "node-%d" (add $zone.firstId $rank) }}
              - secret:
                  name: {{ $.Release.Name }}-{{ $node }}
                  # Or a retired node's missing Secret would stop the renewal of the others'.
                  optional: true
                  items:
                    {{- range $file := list "ca.crt" "tls.crt" "tls.key" }}
                    - {key: {{ $file }}, path: {{ $node }}/{{ $file }}}
                    {{- end }}
              {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ $.Values.storage.size | quote }}}
{{- end }}
