# Eight nodes, for Kubernetes 1.32 or later. See docs/containers.md.

# Gives each node a name, also before it is ready, which it cannot be without the others.
apiVersion: v1
kind: Service
metadata:
  name: leasegrid-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: leasegrid }
---
# For clients.
apiVersion: v1
kind: Service
metadata:
  name: leasegrid
spec:
  selector: { app: leasegrid }
  ports:
    - { name: sql, port: 5433 }
    - { name: http, port: 5435 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: leasegrid
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: leasegrid }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: leasegrid
spec:
  serviceName: leasegrid-nodes
  replicas: 8
  # A pod's number is its node's id.
  ordinals: { start: 1 }
  # The founders wait for each other.
  podManagementPolicy: Parallel
  # A ready pod does not mean that the cluster is healthy enough to lose the next.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: leasegrid }
  template:
    metadata:
      labels: { app: leasegrid }
    spec:
      terminationGracePeriodSeconds: 45
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 5433
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: { app: leasegrid }
      # A Secret would put every node's key on every machine, so each gets its own on its volume.
      initContainers:
        - name: secrets
          image: &image leasegrid:0.7.0
          workingDir: /var/lib/leasegrid
          command: [sh, -c, "until [ -d secrets ]; do sleep 1; done; chmod -R go= secrets"]
          securityContext: &restricted
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts: &mounts
            - { name: data, mountPath: /var/lib/leasegrid }
      containers:
        - name: node
          image: *image
          workingDir: /var/lib/leasegrid
          env:
            - name: LEASEGRID_SECRETS
              value: /var/lib/leasegrid/secrets
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: DOMAIN
              value: leasegrid-nodes.$(NAMESPACE).svc
            - name: LEASEGRID_ID
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            # The host name is the pod's, so pods that fail together would count as separate machines.
            - name: LEASEGRID_MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            - name: LEASEGRID_PEER_ADDR
              value: $(POD).$(DOMAIN):5434
            # The founders. More replicas need no entry.
            - name: LEASEGRID_PEERS
              value: >-
                1=leasegrid-1.$(DOMAIN):5434, 2=leasegrid-2.$(DOMAIN):5434,
                3=leasegrid-3.$(DOMAIN):5434, 4=leasegrid-4.$(DOMAIN):5434,
                5=leasegrid-5.$(DOMAIN):5434, 6=leasegrid-6.$(DOMAIN):5434,
                7=leasegrid-7.$(DOMAIN):5434, 8=leasegrid-8.$(DOMAIN):5434
          ports:
            - { name: sql, containerPort: 5433 }
            - { name: peers, containerPort: 5434 }
            - { name: http, containerPort: 5435 }
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: { cpu: 2, memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext: *restricted
          volumeMounts: *mounts
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
