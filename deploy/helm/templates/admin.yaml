# Where `braid` commands are run, by `kubectl exec`. Whoever may do that is the cluster's admin.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-admin
  labels: {{- include "braid.labels" . | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "braid.labels" . | nindent 6 }}
      app.kubernetes.io/component: admin
  template:
    metadata:
      labels: {{- include "braid.labels" . | nindent 8 }}
        app.kubernetes.io/component: admin
    spec:
      {{- include "braid.pod" . | nindent 6 }}
      terminationGracePeriodSeconds: 1
      containers:
        - name: admin
          {{- include "braid.container" . | nindent 10 }}
          command: [sleep, infinity]
          env:
            - {name: BRAID_SEEDS, value: {{ include "braid.seeds" . | quote }}}
            - {name: BRAID_CREDENTIALS, value: /etc/braid/admin}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
            limits: {memory: 1Gi}
          volumeMounts:
            - {name: admin, mountPath: /etc/braid/admin, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: admin, secret: {secretName: {{ .Release.Name }}-admin, defaultMode: 0440}}
