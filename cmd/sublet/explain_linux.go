package main

import (
	"os"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/status"
)

// explainOwnNode answers from the agent's status, if this machine is the named node or no name is given.
func explainOwnNode(runDir, name string) (answered bool, _ error) {
	status, err := status.Read(runDir)
	if err != nil || name != "" && name != status.Node {
		return false, err
	}
	return true, status.Print(os.Stdout, time.Now())
}

// ownContainer looks among the latest ends on this machine.
func ownContainer(runDir, id string) (container.Record, bool) {
	status, err := status.Read(runDir)
	if err != nil {
		return container.Record{}, false
	}
	return status.Record(container.ID(id))
}
