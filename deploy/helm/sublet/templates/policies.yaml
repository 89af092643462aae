apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata: {name: sublet-lent}
description: Every pod on lent capacity has this class, so that a service may preempt it.
value: -100
preemptionPolicy: Never
---
# Keeps the kubelet from showing a kill until the adapter has said why and deleted the pod. The kubelet tries again by itself.
# The phase must be final too: Spark counts a dead container in a Running pod as its own failure, deleted or not.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: sublet-reason-first}
spec:
  matchConstraints:
    objectSelector: {matchLabels: {sublet.example/lent: "true"}}
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods/status], operations: [UPDATE]}]
  matchConditions:
    - {name: lent, expression: "object.spec.schedulerName == 'lent.sublet.example'"}
    - {name: the-kubelet-has-no-reason-of-its-own, expression: "object.status.?reason.orValue('') == ''"}
  variables:
    - name: ends
      expression: >-
        (object.status.?containerStatuses.orValue([]) + object.status.?initContainerStatuses.orValue([]))
        .filter(c, has(c.state.terminated)).map(c, c.state.terminated)
    - name: killed # By its node, by the latch, or by a loss of power.
      expression: >-
        variables.ends.exists(e, e.?message.orValue('').startsWith('sublet-stopped: ') || e.?reason.orValue('').endsWith('Unknown') ||
        e.?reason.orValue('') == 'StartError' && e.?message.orValue('').matches('sublet-stopped: |/proc/sublet-has-not-admitted-this-pod'))
  validations:
    - expression: "!variables.killed || has(object.metadata.deletionTimestamp) && object.status.phase in ['Failed', 'Succeeded']"
      message: Sublet has not yet said why this pod ended
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: sublet-stays-lent}
spec:
  matchConstraints:
    objectSelector: {matchLabels: {sublet.example/lent: "true"}}
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods, pods/status, pods/resize], operations: [UPDATE]}]
  matchConditions: [{name: lent, expression: "object.spec.schedulerName == 'lent.sublet.example'"}]
  validations:
    - expression: request.?subResource.orValue('') != 'resize'
      message: "Sublet can't honour a change of spec.containers[*].resources (a lent pod keeps the size at which it was admitted)"
    - expression: object.metadata.?labels[?'sublet.example/lent'].orValue('') == 'true'
      message: "Sublet can't honour a change of metadata.labels[sublet.example/lent] (a lent pod stays one)"
---
# RBAC can't tell lent pods from services.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: sublet-only-lent-pods}
spec:
  matchConstraints:
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods, pods/status], operations: [UPDATE, DELETE]}]
  matchConditions:
    - name: from-sublet
      expression: request.userInfo.username.matches('^system:serviceaccount:{{ .Release.Namespace }}:sublet-(adapter|agent|remove|scheduler)$')
  validations:
    - expression: oldObject.spec.schedulerName == 'lent.sublet.example'
      message: Sublet may change only lent pods
      reason: Forbidden
    - expression: >-
        !request.userInfo.username.endsWith(':sublet-agent') ||
        oldObject.spec.?nodeName.orValue('') in request.userInfo.?extra[?'authentication.kubernetes.io/node-name'].orValue([])
      message: an agent may change only the pods of its own Node
      reason: Forbidden
{{- range list "sublet-reason-first" "sublet-stays-lent" "sublet-only-lent-pods" }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: {{ . }}}
spec: {policyName: {{ . }}, validationActions: [Deny]}
{{- end }}
