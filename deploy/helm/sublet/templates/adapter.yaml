{{ include "sublet.account" (list . "sublet-adapter") }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: sublet-adapter}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch, patch, delete]}
  - {apiGroups: [""], resources: [pods/status], verbs: [patch]}
  - {apiGroups: [""], resources: [pods/binding, events], verbs: [create]}
  - {apiGroups: [""], resources: [nodes, persistentvolumes, events], verbs: [list, watch]} # Only an event tells of an eviction for disk.
  - {apiGroups: [batch], resources: [jobs], verbs: [get, list]} # To learn that a group will have no more pods.
---
{{ include "sublet.leaseFor" (dict "root" . "account" "sublet-adapter" "name" (include "sublet.lease" .) "namespace" "kube-node-lease") }}
---
apiVersion: v1
kind: Service
metadata: {name: sublet-adapter}
spec:
  selector: {app.kubernetes.io/name: sublet-adapter}
  ports: [{name: https, port: 7431}]
---
{{ include "sublet.budget" "sublet-adapter" }}
---
# Each serves the webhook. One holds the pool, and another takes over about 5 s after it dies.
apiVersion: apps/v1
kind: Deployment
metadata: {name: sublet-adapter}
spec:
  replicas: {{ .Values.adapter.replicas }}
  selector: {matchLabels: {app.kubernetes.io/name: sublet-adapter}}
  template:
    metadata: {labels: {app.kubernetes.io/name: sublet-adapter}}
    spec:
      {{- include "sublet.server" (list . "sublet-adapter") | nindent 6 }}
      initContainers:
        - {{- include "sublet.enrol" . | nindent 10 }}
      containers:
        - name: adapter
          {{- include "sublet.image" . | nindent 10 }}
          {{- include "sublet.confined" . | nindent 10 }}
          command:
            - sublet
            - kube
            - --standby
            - --no-virtual-node
            - --pool={{ .Values.pool }}
            - --brokers={{ include "sublet.brokers" . }}
            - --webhook-certs=/etc/sublet/serving
            - --advertise=$(IP)
            {{- range .Values.adapter.runtimeClasses }}
            - --runtime-classes={{ . }}
            {{- end }}
          env: [{name: IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}]
          ports: [{name: https, containerPort: 7431}]
          readinessProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5}
          resources: {{ toJson .Values.adapter.resources }}
          volumeMounts:
            - {name: certs, mountPath: /etc/sublet/certs}
            - {name: serving, mountPath: /etc/sublet/serving, readOnly: true}
      volumes:
        - {name: certs, emptyDir: {}}
        - {name: serving, secret: {secretName: sublet-serving}}
        - {{- include "sublet.proof" . | nindent 10 }}
