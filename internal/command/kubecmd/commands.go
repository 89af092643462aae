// Package kubecmd is the commands of the program sublet-kube, in the form that package cli describes.
package kubecmd

import (
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/ops/cli"
)

// Commands are those that sublet hands to this program. Each must also be listed there.
type Commands struct {
	config.Global

	Kube kubeCmd `cmd:"" help:"Run Kubernetes pods on a pool, as its batch scheduler."`

	Complete cli.CompleteCmd `cmd:"" hidden:""`
}

// Main is all of the program.
func Main() {
	cli.Main(new(Commands), "Sublet's commands for the parts that run in a Kubernetes cluster.")
}

var badInput = cli.BadInput
