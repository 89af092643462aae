// Command sublet-kube is the parts that run in a Kubernetes cluster. The program sublet executes it for those commands.
package main

import "sublet.example/sublet/internal/command/kubecmd"

func main() { kubecmd.Main() }
