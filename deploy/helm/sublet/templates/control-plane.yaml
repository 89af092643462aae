{{- define "sublet.claims" }}
{{- $storage := (first .).Values.controlPlane.storage }}
{{- if $storage.ephemeral }}
{{- range rest . }}
        - {name: {{ . }}, emptyDir: {}}
{{- end }}
{{- else }}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete}
  volumeClaimTemplates:
    {{- range rest . }}
    - metadata: {name: {{ . }}}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ eq . "ledger" | ternary $storage.size "1Gi" | quote }}}}
        {{- with $storage.class }}
        storageClassName: {{ quote . }}
        {{- end }}
    {{- end }}
{{- end }}
{{- end }}
{{- if .Values.external.brokers }}
# The other cluster's `sublet kube tokens` checks this one's pods with a kubeconfig for this account.
{{ include "sublet.account" (list . "sublet-authority") }}
---
apiVersion: v1
kind: Secret
metadata: {name: sublet-authority, annotations: {kubernetes.io/service-account.name: sublet-authority}}
type: kubernetes.io/service-account-token
{{- else }}
apiVersion: v1
kind: ServiceAccount
metadata: {name: sublet-broker}
automountServiceAccountToken: false
---
apiVersion: v1
kind: Service
metadata: {name: sublet-broker}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: sublet-broker}
  ports: [{name: broker, port: 7400}, {name: ledger, port: 7401}]
---
{{ include "sublet.budget" "sublet-broker" }}
---
# A rollout heeds no budget, and takes its first pod whatever the others' state. It tries again after a refusal.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: sublet-brokers}
spec:
  matchConstraints:
    namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}}
    objectSelector: {matchLabels: {app.kubernetes.io/name: sublet-broker}}
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}]
  validations:
    - expression: >-
        request.userInfo.username != 'system:serviceaccount:kube-system:statefulset-controller' || oldObject.status.phase != 'Running' ||
        oldObject.status.?containerStatuses.orValue([]).all(c, c.name != 'broker' || c.ready || !has(c.state.running))
      message: this broker may be needed for a majority, so the rollout waits until `sublet ledger status` finds no problem
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: sublet-brokers}
spec: {policyName: sublet-brokers, validationActions: [Deny]}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: sublet-broker}
spec:
  replicas: {{ .Values.controlPlane.brokers }}
  serviceName: sublet-broker
  podManagementPolicy: Parallel # A member that starts waits for the others.
  minReadySeconds: 35 # A cluster's DNS may give a broker's old address for 30 s, and the next must stay until all have found the new one.
  selector: {matchLabels: {app.kubernetes.io/name: sublet-broker}}
  template:
    metadata: {labels: {app.kubernetes.io/name: sublet-broker}}
    spec:
      {{- include "sublet.server" (list . "sublet-broker") | nindent 6 }}
      initContainers:
        - {{- include "sublet.enrol" . | nindent 10 }}
      containers:
        - name: broker
          {{- include "sublet.image" . | nindent 10 }}
          {{- include "sublet.confined" . | nindent 10 }}
          command: [sublet, broker{{ with .Values.controlPlane.advertise }}, {{ print "--advertise=" . | quote }}{{ end }}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: SUBLET_MEMBERS, value: {{ include "sublet.members" . | quote }}}
            {{- include "sublet.store" . | nindent 10 }}
          ports: [{name: broker, containerPort: 7400}, {name: ledger, containerPort: 7401}]
          # None is ready unless every member is well, so a drain or a rollout never takes a second one.
          readinessProbe: {exec: {command: [sublet, ledger, status, --timeout=10s]}, timeoutSeconds: 15, failureThreshold: 1}
          resources: {{ toJson .Values.controlPlane.resources }}
          volumeMounts:
            - {name: certs, mountPath: /etc/sublet/certs}
            - {name: ledger, mountPath: /var/lib/sublet}
      volumes:
        - {{- include "sublet.proof" . | nindent 10 }}
        {{- include "sublet.claims" (list . "ledger" "certs") }}
---
{{ include "sublet.account" (list . "sublet-authority") }}
---
apiVersion: v1
kind: Service
metadata: {name: sublet-authority}
spec:
  clusterIP: None
  selector: {app.kubernetes.io/name: sublet-authority}
  ports: [{name: authority, port: 7402}, {name: tokens, port: 7403}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: sublet-authority}
spec:
  serviceName: sublet-authority
  selector: {matchLabels: {app.kubernetes.io/name: sublet-authority}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: sublet-authority}
      annotations: {kubectl.kubernetes.io/default-container: tokens}
    spec:
      {{- include "sublet.server" (list . "sublet-authority") | nindent 6 }}
      initContainers:
        - name: tokens # A sidecar, which makes the CA before it listens. It has an operator's certificate, for `kubectl exec`.
          restartPolicy: Always
          {{- include "sublet.image" . | nindent 10 }}
          {{- include "sublet.confined" . | nindent 10 }}
          command:
            - sublet
            - kube
            - tokens
            - --found={{ include "sublet.members" . }}
            - --max-lease={{ .Values.controlPlane.maxLease | default "30s" }}
            - --pool={{ .Values.pool }}
            - --namespace={{ .Release.Namespace }}
            {{- if .Values.controlPlane.otherClusters }}
            - --other-clusters=/etc/sublet/clusters
            {{- end }}
          env:
            - {name: SUBLET_BROKERS, value: {{ include "sublet.brokers" . | quote }}}
            - {name: SUBLET_MEMBERS, value: {{ include "sublet.members" . | quote }}}
          ports: [{name: tokens, containerPort: 7403}]
          startupProbe: {tcpSocket: {port: tokens}, periodSeconds: 1, failureThreshold: 300}
          resources: {requests: {cpu: 50m, memory: 64Mi}}
          volumeMounts:
            - {name: authority, mountPath: /var/lib/sublet}
            - {name: certs, mountPath: /etc/sublet/certs}
            - {name: serving, mountPath: /etc/sublet/serving, readOnly: true}
            {{- if .Values.controlPlane.otherClusters }}
            - {name: clusters, mountPath: /etc/sublet/clusters, readOnly: true}
            {{- end }}
      containers:
        - name: authority
          {{- include "sublet.image" . | nindent 10 }}
          {{- include "sublet.confined" . | nindent 10 }}
          command: [sublet, pki, serve, {{ print "--brokers=" (include "sublet.brokers" .) | quote }}]
          ports: [{name: authority, containerPort: 7402}]
          resources: {requests: {cpu: 50m, memory: 64Mi}}
          volumeMounts: [{name: authority, mountPath: /var/lib/sublet}]
      volumes:
        - {name: serving, secret: {secretName: sublet-serving}}
        {{- with .Values.controlPlane.otherClusters }}
        - {name: clusters, secret: {secretName: {{ quote . }}}}
        {{- end }}
        {{- include "sublet.claims" (list . "authority" "certs") }}
{{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: sublet-authority}
rules: [{apiGroups: [authentication.k8s.io], resources: [tokenreviews], verbs: [create]}]
