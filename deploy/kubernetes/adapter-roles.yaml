# What `sublet kube` may do, for the default pool. For another pool, add its Node, sublet-POOL, to each resourceNames, and to
# the list in onTheNode.
apiVersion: v1
kind: Namespace
metadata:
  name: sublet
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: sublet-kube
  namespace: sublet
---
# RBAC can't tell Sublet's pods from others, or limit a create by name. The admission policy below does both.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: sublet-kube
rules:
  - {apiGroups: [""], resources: [pods], verbs: [get, list, watch, delete]}
  - {apiGroups: [""], resources: [pods/status], verbs: [update]}
  - {apiGroups: [""], resources: [events, nodes], verbs: [create]}
  - {apiGroups: [""], resources: [nodes], resourceNames: [sublet], verbs: [get]}
  - {apiGroups: [""], resources: [nodes/status], resourceNames: [sublet], verbs: [update]}
  - {apiGroups: [""], resources: [services], resourceNames: [kubernetes], verbs: [get]}
  - {apiGroups: [authorization.k8s.io], resources: [subjectaccessreviews], verbs: [create]} # Who may read logs.
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: sublet-kube
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: sublet-kube}
subjects:
  - {kind: ServiceAccount, name: sublet-kube, namespace: sublet}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: sublet-kube
  namespace: kube-node-lease
rules:
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [create]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], resourceNames: [sublet], verbs: [get, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: sublet-kube
  namespace: kube-node-lease
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: sublet-kube}
subjects:
  - {kind: ServiceAccount, name: sublet-kube, namespace: sublet}
---
# Bound in each namespace whose pods may run on Sublet, and nowhere else. See allow-namespace.yaml.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: sublet-kube-jobs
rules:
  - {apiGroups: [""], resources: [pods/binding, serviceaccounts/token], verbs: [create]}
  - {apiGroups: [""], resources: [services], verbs: [list]}
  - {apiGroups: [""], resources: [secrets, configmaps], verbs: [get]}
  - {apiGroups: [networking.k8s.io], resources: [networkpolicies], verbs: [list]}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: sublet-kube
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE, UPDATE, DELETE], resources: [pods, pods/status, pods/binding, nodes, serviceaccounts/token]}
      - {apiGroups: [coordination.k8s.io], apiVersions: [v1], operations: [CREATE], resources: [leases]}
  matchConditions:
    - name: from-the-adapter
      expression: request.userInfo.username == 'system:serviceaccount:sublet:sublet-kube'
  variables:
    - name: unboundDaemon # Such a pod belongs to the Node that its affinity names.
      expression: >-
        request.kind.kind == 'Pod' && request.operation == 'UPDATE' && !has(oldObject.spec.nodeName) &&
        oldObject.metadata.?ownerReferences.orValue([]).exists(o, o.kind == 'DaemonSet') && !oldObject.spec.schedulerName.startsWith('sublet')
    - name: onTheNode # No kubelet answers for such a pod, whatever its scheduler.
      expression: request.kind.kind == 'Pod' && oldObject.spec.?nodeName.orValue('') in ['sublet']
    - name: owner
      expression: >-
        variables.unboundDaemon ?
          oldObject.spec.affinity.nodeAffinity.requiredDuringSchedulingIgnoredDuringExecution.nodeSelectorTerms[0].matchFields[0].values[0] :
        variables.onTheNode ? oldObject.spec.nodeName :
        request.kind.kind == 'Pod' ? oldObject.spec.schedulerName :
        request.kind.kind == 'Binding' ? object.target.name : object.metadata.name
  validations:
    - expression: request.kind.kind != 'TokenRequest' || object.spec.?boundObjectRef.?kind.orValue('') == 'Pod'
      message: sublet kube may ask only for tokens that are bound to a pod
      reason: Forbidden
    - expression: request.kind.kind == 'TokenRequest' || variables.owner == 'sublet' || variables.owner.startsWith('sublet-')
      message: sublet kube may change only Sublet's own pods and Nodes
      reason: Forbidden
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: sublet-kube
spec:
  policyName: sublet-kube
  validationActions: [Deny]
