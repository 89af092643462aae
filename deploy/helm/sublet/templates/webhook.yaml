{{- /*
Kubernetes checks host names and knows nothing of Sublet's roles, so what it calls has a CA of its own. Its key is thrown away.
An upgrade keeps the certificate; to replace that, delete the Secret first.
*/}}
{{- $tls := (lookup "v1" "Secret" .Release.Namespace "sublet-serving").data }}
{{- if not $tls }}
{{- $ca := genCAWithKey "sublet-serving" 3650 (genPrivateKey "ecdsa") }}
{{- $ips := compact (list (regexReplaceAll ":[0-9]+$" .Values.adapterAddress "" | trimAll "[]")) }}
{{- $names := list (printf "sublet-adapter.%s.svc" .Release.Namespace) "tokens.sublet.invalid" }}
{{- $pair := genSignedCertWithKey "sublet" $ips $names 3650 $ca (genPrivateKey "ecdsa") }}
{{- $tls = dict "ca.crt" (b64enc $ca.Cert) "tls.crt" (b64enc $pair.Cert) "tls.key" (b64enc $pair.Key) }}
{{- end }}
apiVersion: v1
kind: Secret
metadata: {name: sublet-serving}
type: kubernetes.io/tls
data: {{ toJson $tls }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: sublet-ca}
data:
  {{- if .Values.external.brokers }}
  ca.crt: {{ required "external.brokers needs external.ca" .Values.external.ca | quote }}
  {{- else }}
  ca.crt: {{ get $tls "ca.crt" | b64dec | quote }}
  {{- end }}
---
{{- define "sublet.hook" -}}
{{- $path := index . 1 -}}
clientConfig:
  caBundle: {{ last . }}
  {{- with first . }}
  {{- if .Values.adapterAddress }}
  url: https://{{ .Values.adapterAddress }}{{ $path }}
  {{- else }}
  service: {name: sublet-adapter, namespace: {{ quote .Release.Namespace }}, port: 7431, path: {{ $path }}}
  {{- end }}
  {{- end }}
admissionReviewVersions: [v1]
sideEffects: None
failurePolicy: Fail
timeoutSeconds: {{ eq $path "/probes" | ternary 2 5 }}
reinvocationPolicy: IfNeeded
{{- end }}
{{- /* A success after a notice. */}}
{{- define "sublet.cutShort" -}}
object.status.phase == 'Succeeded' &&
oldObject.status.?conditions.orValue([]).exists(c, c.type in ['DisruptionTarget', 'sublet.example/Killed'] && c.status == 'True') &&
(oldObject.status.phase == 'Failed' || !({{ include "sublet.unwarned" . }} || {{ include "sublet.workDone" "oldObject" }} ||
oldObject.status.conditions.exists(c, c.type == 'sublet.example/Exited' || {{ include "sublet.vouchesForEachRun" . }})))
{{- end }}
{{- /* The condition c says that the node had seen these very runs end before the deletion. */}}
{{- define "sublet.vouchesForEachRun" -}}
c.type == 'sublet.example/RunsEnded' && has(object.status.containerStatuses) &&
object.status.containerStatuses.all(s, c.?message.orValue('').split(' ').exists(id, s.?containerID.orValue('').endsWith('://' + id)))
{{- end }}
{{- /* A success after the kubelet's own eviction or preemption, which deletes nothing. */}}
{{- define "sublet.endedByKubelet" -}}
object.status.phase == 'Succeeded' && object.status.?conditions.orValue([]).exists(c, c.?reason.orValue('') == 'TerminationByKubelet')
{{- end }}
{{- /*
An end that only the kubelet knows of. A node's own kills are left to the policy: they come in crowds when the adapters are down, and a
kubelet sends one status at a time, so services' would wait behind each call.
*/}}
{{- define "sublet.lostForGood" -}}
object.status.?reason.orValue('') == '' && (object.status.phase in ['Failed', 'Succeeded'] ? {{ include "sublet.killed" . }} :
object.spec.restartPolicy == 'Never' && {{ include "sublet.anyKilled" "object.status.?containerStatuses.orValue([])" }}) &&
!{{ include "sublet.statuses" . }}.exists(c, c.state.?terminated.?message.orValue('').startsWith('sublet-stopped: '))
{{- end }}
{{- define "sublet.notItsOwnResult" -}}
oldObject.status.phase != 'Succeeded' && oldObject.spec.schedulerName == 'lent.sublet.example' && (
{{ include "sublet.endedByKubelet" . }} ? oldObject.status.phase != 'Failed' || has(object.metadata.deletionTimestamp) :
has(object.metadata.deletionTimestamp) ? {{ include "sublet.cutShort" . }} : {{ include "sublet.lostForGood" . }})
{{- end }}
{{- /* A deletion is left alone, since a service may be waiting for it while no adapter is up. */}}
{{- define "sublet.successUnderADiskLimit" -}}
object.status.phase == 'Succeeded' && !(oldObject.status.phase in ['Failed', 'Succeeded']) &&
oldObject.spec.schedulerName == 'lent.sublet.example' && !has(object.metadata.deletionTimestamp) && (
(object.spec.containers + object.spec.?initContainers.orValue([])).exists(c, c.?resources.?limits[?'ephemeral-storage'].hasValue()) ||
object.spec.?volumes.orValue([]).exists(v, v.?emptyDir.?sizeLimit.hasValue() && v.emptyDir.?medium.orValue('') == ''))
{{- end }}
{{- /* The pod's agent has found that calls time out. The policy then refuses what the webhooks would have reviewed. */}}
{{- define "sublet.adapterSilent" -}}
oldObject.status.?conditions.orValue([]).exists(c, c.type == 'sublet.example/AdapterSilent' && c.status == 'True')
{{- end }}
{{- $hook := include "sublet.hook" (list . "/mutate" (get $tls "ca.crt")) }}
# The API server itself picks the pods that asked, so a webhook that is down holds up no other.
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingWebhookConfiguration
metadata: {name: sublet}
webhooks:
  - name: pod.sublet.example
    objectSelector: {matchLabels: {sublet.example/lent: "true"}}
    rules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}
      - {apiGroups: [""], apiVersions: [v1], resources: [pods/ephemeralcontainers], operations: [UPDATE]}
    {{- $hook | nindent 4 }}
  - name: namespace.sublet.example
    namespaceSelector:
      matchLabels: {sublet.example/lent: "true"}
      matchExpressions: [{key: kubernetes.io/metadata.name, operator: NotIn, values: [kube-system, {{ quote .Release.Namespace }}]}]
    # It must still match once it has labelled a pod. Only a webhook that was called at first is called for a sidecar that another adds.
    objectSelector: {matchExpressions: [{key: sublet.example/lent, operator: NotIn, values: ["false"]}]}
    matchConditions:
      - name: not-a-part-of-its-node
        expression: "!object.metadata.?ownerReferences.orValue([]).exists(o, o.kind in ['DaemonSet', 'Node'])"
      - name: not-for-the-virtual-node
        expression: "!object.spec.schedulerName.matches('^sublet(-|$)')"
    rules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}]
    {{- $hook | nindent 4 }}
---
# An uninstall deletes the webhooks above first, and needs this one while it deletes the pods.
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingWebhookConfiguration
metadata: {name: sublet-ends}
webhooks:
  - name: ends.sublet.example
    objectSelector: {matchLabels: {sublet.example/lent: "true"}}
    matchConditions:
      - name: not-the-pods-own-result
        expression: >-
          {{ include "sublet.notItsOwnResult" . | replace "\n" " " }} && !{{ include "sublet.adapterSilent" . }}
    rules: [{apiGroups: [""], apiVersions: [v1], resources: [pods/status], operations: [UPDATE]}]
    {{- include "sublet.hook" (list . "/ends" (get $tls "ca.crt")) | nindent 4 }}
  - name: evictions.sublet.example
    objectSelector: {matchLabels: {sublet.example/lent: "true"}}
    matchConditions:
      - name: a-success-under-a-limit-on-disk
        expression: >-
          {{ include "sublet.successUnderADiskLimit" . | replace "\n" " " }} && !{{ include "sublet.adapterSilent" . }}
    rules: [{apiGroups: [""], apiVersions: [v1], resources: [pods/status], operations: [UPDATE]}]
    {{- include "sublet.hook" (list . "/evictions" (get $tls "ca.crt")) | nindent 4 }}
  - name: probes.sublet.example
    objectSelector: {matchLabels: {sublet.example/lent: "true"}}
    matchConditions: [{name: a-dry-run-that-changes-nothing, expression: "request.?dryRun.orValue(false) && object.status == oldObject.status"}]
    rules: [{apiGroups: [""], apiVersions: [v1], resources: [pods/status], operations: [UPDATE]}]
    {{- include "sublet.hook" (list . "/probes" (get $tls "ca.crt")) | nindent 4 }}
