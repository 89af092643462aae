{{ include "sublet.account" (list . "sublet-agent") }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: sublet-agent}
rules: # It gives a pod notice by deleting it.
  - {apiGroups: [""], resources: [pods], verbs: [list, watch, delete]}
  - {apiGroups: [""], resources: [pods/status], verbs: [patch]}
  - {apiGroups: [""], resources: [events], verbs: [create]}
{{- if .Values.agent.enabled }}
---
# The agent starts its keeper on the host, so that the limits on lent pods outlive this pod.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: sublet-agent}
spec:
  selector: {matchLabels: {app.kubernetes.io/name: sublet-agent}}
  # The new agent waits for the old one to go, and then adopts its pods.
  updateStrategy: {rollingUpdate: {maxSurge: 5%, maxUnavailable: 0}}
  template:
    metadata: {labels: {app.kubernetes.io/name: sublet-agent}}
    spec:
      {{- include "sublet.pod" . | nindent 6 }}
      serviceAccountName: sublet-agent
      priorityClassName: system-node-critical
      hostPID: true # The ushers, too, go by the host's thread ids.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      securityContext: {runAsUser: 0}
      nodeSelector: {{ merge (dict "kubernetes.io/os" "linux") .Values.agent.nodeSelector | toJson }}
      tolerations: {{ toJson .Values.agent.tolerations }}
      initContainers:
        - {{- include "sublet.enrol" . | nindent 10 }}
      containers:
        - name: agent
          {{- include "sublet.image" . | nindent 10 }}
          securityContext: {privileged: true}
          command:
            - sublet
            - agent
            - --lent-pods
            - --in-pod
            - --kube-node=$(NODE)
            - --labels=pool={{ .Values.pool }}
            - --brokers={{ include "sublet.brokers" . }}
          args: {{ toJson .Values.agent.args }}
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- include "sublet.store" . | nindent 10 }}
          resources: {{ toJson .Values.agent.resources }}
          volumeMounts:
            - {name: certs, mountPath: /etc/sublet/certs}
            - {name: run, mountPath: /run/sublet}
            - {name: cgroups, mountPath: /sys/fs/cgroup}
            - {name: state, mountPath: /var/lib/sublet}
        - name: plugin
          {{- include "sublet.image" . | nindent 10 }}
          securityContext: {privileged: true}
          command: [sublet-nri]
          resources: {requests: {cpu: 50m, memory: 32Mi}}
          volumeMounts:
            - {name: run, mountPath: /run/sublet}
            - {name: cgroups, mountPath: /sys/fs/cgroup}
            - {name: nri, mountPath: /var/run/nri}
      volumes:
        # On the host, so that a new pod can start while the authority is down.
        - {name: certs, hostPath: {path: /var/lib/sublet/agent/certs, type: DirectoryOrCreate}}
        - {name: state, hostPath: {path: /var/lib/sublet, type: DirectoryOrCreate}}
        - {name: run, hostPath: {path: /run/sublet, type: DirectoryOrCreate}}
        - {name: cgroups, hostPath: {path: /sys/fs/cgroup, type: Directory}}
        - {name: nri, hostPath: {path: /var/run/nri, type: Directory}}
        - {{- include "sublet.proof" . | nindent 10 }}
{{- end }}
