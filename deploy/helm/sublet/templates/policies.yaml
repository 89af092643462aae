apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata: {name: sublet-lent}
description: Every pod on lent capacity has this class, so that a service may preempt it.
value: -100
preemptionPolicy: Never
---
# The rules share one policy, with no matchConditions, since the API server copies the whole pod for each of those.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: sublet-lent-pods}
spec:
  matchConstraints:
    objectSelector: {matchLabels: {sublet.example/lent: "true"}}
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods, pods/status, pods/resize], operations: [UPDATE, DELETE]}]
  variables:
    - name: lent # A pod that was labelled after it was made is a service.
      expression: oldObject.spec.schedulerName == 'lent.sublet.example'
    - {name: changed, expression: "variables.lent && request.operation == 'UPDATE'"}
    - {name: killed, expression: {{ include "sublet.killed" . | quote }}}
  validations:
    # The kubelet may not show a kill until the adapter has said why and deleted the pod, unless it has a reason of its own, or the
    # kill took only sidecars of work that was done. It tries again by itself. The phase must be final too: Spark counts a dead container
    # in a Running pod as its own failure, deleted or not.
    - expression: >-
        !variables.changed || request.?subResource.orValue('') != 'status' || !variables.killed || object.status.?reason.orValue('') != '' ||
        has(object.metadata.deletionTimestamp) && object.status.phase in ['Failed', 'Succeeded'] ||
        object.status.phase == 'Succeeded' && {{ include "sublet.workDone" "oldObject" }}
      message: Sublet has not yet said why this pod ended
    - expression: "!variables.changed || request.?subResource.orValue('') != 'resize'"
      message: "Sublet can't honour a change of spec.containers[*].resources (a lent pod keeps the size at which it was admitted)"
    - expression: "!variables.changed || object.metadata.?labels[?'sublet.example/lent'].orValue('') == 'true'"
      message: "Sublet can't honour a change of metadata.labels[sublet.example/lent] (a lent pod stays one)"
    # A kubelet repeats a success that the webhook has failed, for as long as the pod stays.
    - expression: "!variables.changed || oldObject.status.phase != 'Failed' || object.status.phase != 'Succeeded' || has(object.metadata.deletionTimestamp)"
      message: the lent pod has failed, since it exited only after it was told to stop
    - expression: >-
        !variables.changed || !{{ include "sublet.adapterSilent" . }} ||
        !({{ include "sublet.notItsOwnResult" . | replace "\n" " " }} || {{ include "sublet.successUnderADiskLimit" . | replace "\n" " " }})
      message: an adapter must review the lent pod's end, and none answers
    # The webhook for ends takes work that shows as done to have come before the deletion, and the newest generation to be the deletion's.
    - expression: >-
        !variables.changed || !has(oldObject.metadata.deletionTimestamp) || object.status.phase in ['Failed', 'Succeeded'] ||
        !{{ include "sublet.workDone" "object" }} || {{ include "sublet.workDone" "oldObject" }} || {{ include "sublet.unwarned" . }}
      message: a lent pod that was told to stop shows its exits only with its last phase
    - expression: >-
        !variables.changed || !has(oldObject.metadata.deletionTimestamp) || object.metadata.?generation.orValue(0) == oldObject.metadata.?generation.orValue(0)
      message: "Sublet can't honour a change of spec (the lent pod is being deleted)"
    - expression: "variables.lent || !{{ include "sublet.isCaller" . }}"
      message: Sublet may change only lent pods
      reason: Forbidden
    - expression: >-
        request.userInfo.username != 'system:serviceaccount:{{ .Release.Namespace }}:sublet-agent' ||
        oldObject.spec.?nodeName.orValue('') in request.userInfo.?extra[?'authentication.kubernetes.io/node-name'].orValue([])
      message: an agent may change only the pods of its own Node
      reason: Forbidden
---
# RBAC can't tell lent pods from services.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: sublet-other-pods}
spec:
  matchConstraints:
    objectSelector: {matchExpressions: [{key: sublet.example/lent, operator: NotIn, values: ["true"]}]}
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods, pods/status], operations: [UPDATE, DELETE]}]
  matchConditions: [{name: from-sublet, expression: "{{ include "sublet.isCaller" . }}"}]
  validations: [{expression: "oldObject.spec.schedulerName == 'lent.sublet.example'", message: Sublet may change only lent pods, reason: Forbidden}]
{{- range list "sublet-lent-pods" "sublet-other-pods" }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: {{ . }}}
spec: {policyName: {{ . }}, validationActions: [Deny]}
{{- end }}
{{- define "sublet.isCaller" -}}
request.userInfo.username.matches('^system:serviceaccount:{{ .Release.Namespace }}:sublet-(adapter|agent|remove|scheduler)$')
{{- end }}
{{- /* A container was killed by its node, stopped by the latch, or lost with the kubelet, the runtime or the power. */}}
{{- define "sublet.killed" -}}
{{ include "sublet.statuses" . | include "sublet.anyKilled" }}
{{- end }}
{{- /* A sidecar's lost exit code is no part of a success. */}}
{{- define "sublet.statuses" -}}
(object.status.?containerStatuses.orValue([]) + object.status.?initContainerStatuses.orValue([]).filter(c, {{ include "sublet.bearsOnTheResult" . | replace "\n" " " }}))
{{- end }}
{{- define "sublet.bearsOnTheResult" -}}
object.status.phase != 'Succeeded' || !c.state.?terminated.?reason.orValue('').endsWith('Unknown') ||
c.state.terminated.?message.orValue('').startsWith('sublet-stopped: ')
{{- end }}
{{- define "sublet.anyKilled" -}}
{{ . }}.filter(c, has(c.state.terminated)).map(c, c.state.terminated).exists(e, {{ include "sublet.isKill" . | replace "\n" " " }})
{{- end }}
{{- define "sublet.isKill" -}}
e.?message.orValue('').startsWith('sublet-stopped: ') || e.?reason.orValue('').endsWith('Unknown') ||
e.?reason.orValue('') == 'StartError' && e.?message.orValue('').matches('sublet-stopped: |/proc/sublet-has-not-admitted-this-pod|: context canceled')
{{- end }}
{{- /* A deletion raises the generation, so a kubelet that names an older one had not heard of it. */}}
{{- define "sublet.unwarned" -}}
has(object.status.observedGeneration) && object.status.observedGeneration < object.metadata.?generation.orValue(0)
{{- end }}
{{- /* All but the sidecars have succeeded. */}}
{{- define "sublet.workDone" -}}
({{ . }}.spec.restartPolicy != 'Always' && has({{ . }}.status.containerStatuses) && {{ . }}.status.containerStatuses.all(c, c.state.?terminated.?exitCode.orValue(1) == 0))
{{- end }}
