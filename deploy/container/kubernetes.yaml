# Three nodes with TLS. docs/containers.md says how to make the Secret and found the cluster.
apiVersion: v1
kind: Service
metadata:
  name: braid
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers, so they must resolve before then.
  publishNotReadyAddresses: true
  selector: { app: braid }
  ports:
    - { name: braid, port: 7400 }
    - { name: http, port: 8400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: braid
spec:
  # Any two nodes may hold replicas of one log, which needs two of its three.
  maxUnavailable: 1
  selector:
    matchLabels: { app: braid }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: braid
spec:
  serviceName: braid
  replicas: 3
  ordinals: { start: 1 }
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app: braid }
  template:
    metadata:
      labels: { app: braid }
    spec:
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: braid }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: braid }
      containers:
        - name: braid
          image: braid:0.1.0
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: BRAID_ID
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            - name: BRAID_MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            - name: BRAID_ADVERTISED
              value: $(POD).braid.$(NAMESPACE).svc:7400
            - name: BRAID_SEEDS
              value: braid-1.braid.$(NAMESPACE).svc:7400,braid-2.braid.$(NAMESPACE).svc:7400,braid-3.braid.$(NAMESPACE).svc:7400
            - name: BRAID_CREDENTIALS
              value: /etc/braid/node-$(BRAID_ID)
            - name: BRAID_ACCESS
              value: /etc/braid/rules/access.rules
          ports:
            - { name: braid, containerPort: 7400 }
            - { name: http, containerPort: 8400 }
          # No CPU limit: throttling pauses a node for tens of milliseconds at a time.
          resources:
            requests: { cpu: "4", memory: 4Gi }
            limits: { memory: 4Gi }
          startupProbe:
            httpGet: { path: /health, port: http, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: { path: /health, port: http, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /ready, port: http, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/braid }
            - { name: tmp, mountPath: /tmp }
            - { name: rules, mountPath: /etc/braid/rules, readOnly: true }
            - { name: node-1, mountPath: /etc/braid/node-1, readOnly: true }
            - { name: node-2, mountPath: /etc/braid/node-2, readOnly: true }
            - { name: node-3, mountPath: /etc/braid/node-3, readOnly: true }
      volumes:
        - { name: tmp, emptyDir: {} }
        - { name: rules, secret: { secretName: braid-rules } }
        - { name: node-1, secret: { secretName: braid-node-1 } }
        - { name: node-2, secret: { secretName: braid-node-2 } }
        - { name: node-3, secret: { secretName: braid-node-3 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
