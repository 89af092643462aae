# Lets one namespace run pods on Sublet: kubectl apply -n NAMESPACE -f allow-namespace.yaml
# Such pods' connections come from their machine's address, so no NetworkPolicy applies to them.
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: sublet-kube-jobs
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: sublet-kube-jobs}
subjects:
  - {kind: ServiceAccount, name: sublet-kube, namespace: sublet}
