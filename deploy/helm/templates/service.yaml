apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "braid.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node is ready only once it has reached its peers, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector: {{- include "braid.nodeLabels" . | nindent 4 }}
  ports:
    - {name: braid, port: 7400}
    - {name: https, port: 8400}
    {{- if .Values.grpc }}
    - {name: grpc, port: 9400}
    {{- end }}
    {{- if .Values.kafka }}
    - {name: kafka, port: 10400}
    {{- end }}
    {{- if .Values.kafkaConsumers }}
    - {name: kafka-consumers, port: 11400}
    {{- end }}
