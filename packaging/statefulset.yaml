# Three nodes with TLS and access keys. docs/containers.md says what to fill in.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: oncekv
spec:
  replicas: 3
  serviceName: oncekv-nodes
  # No founder is ready until all of them run.
  podManagementPolicy: Parallel
  # A pod is ready once it has caught up. But only `oncekv node can-stop` also knows of ranges that lack a replica.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: &labels {app: oncekv}
  template:
    metadata:
      labels: *labels
    spec:
      # These would set ONCEKV_PORT and the like.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: *labels}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: *labels}
      initContainers:
        - name: init
          image: &image oncekv:0.8.0
          # For a new cluster, set this to a time soon after its first start. From then on, empty volumes found nothing.
          args: [init, --if-new-before, "2000-01-01T00:00:00Z"]
          env: &env
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: DOMAIN, value: oncekv-nodes.$(NAMESPACE).svc}
            - {name: ONCEKV_WITNESS_DIR, value: /witness}
            - name: ONCEKV_SETTINGS
              value: |
                name = "$(POD)"
                cluster = "$(NAMESPACE)"
                host = "$(MACHINE)"
                zone = "$(ZONE)"
                dir = "/data/node"
                founders = ["oncekv-0.$(DOMAIN):9400", "oncekv-1.$(DOMAIN):9400", "oncekv-2.$(DOMAIN):9400"]
                # These take IPv4 too.
                http.listen = "[::]:7400"
                s3.listen = "[::]:8400"
                peer = { listen = "[::]:9400", advertise = "$(POD).$(DOMAIN):9400" }
                tls = { ca = "/secrets/ca.crt", cert = "/secrets/node.crt", key = "/secrets/node.key" }
                auth.admin_key = "/secrets/admin.key"
          volumeMounts: &mounts
            - {name: data, mountPath: /data}
            - {name: secrets, mountPath: /secrets, readOnly: true}
            - {name: witness, mountPath: /witness}
          securityContext: &confined
            {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
      containers:
        - name: node
          image: *image
          args: [serve]
          env: *env
          volumeMounts: *mounts
          securityContext: *confined
          resources:
            requests: {cpu: "2", memory: 2Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: 7400, scheme: HTTPS}
            periodSeconds: 2
      volumes:
        - {name: secrets, secret: {secretName: oncekv, defaultMode: 0440}}
        # The machine's memory outlives the pod, so a restart doesn't count as a reboot.
        - {name: witness, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
# Each node's own name, which its peers need before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: oncekv-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: oncekv}
  ports: [{name: peer, port: 9400}]
---
apiVersion: v1
kind: Service
metadata:
  name: oncekv
spec:
  selector: {app: oncekv}
  ports: [{name: https, port: 7400}, {name: s3, port: 8400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: oncekv
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: oncekv}
