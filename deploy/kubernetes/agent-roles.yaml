# What an agent's --kubeconfig needs. It only reads pods, for their requests.
apiVersion: v1
kind: Namespace
metadata:
  name: sublet
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: sublet-agent
  namespace: sublet
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: sublet-agent
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: sublet-agent
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: sublet-agent}
subjects:
  - {kind: ServiceAccount, name: sublet-agent, namespace: sublet}
