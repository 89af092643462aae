apiVersion: v2
name: sublet
description: Lends what a cluster's services leave idle to the pods that have one label, and takes it back within 2 seconds.
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.32.0-0" # From which a pod's token always names its Node.
