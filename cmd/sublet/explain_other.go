//go:build !linux

package main

import (
	"errors"

	"sublet.example/sublet/container"
)

func explainOwnNode(_, _ string) (bool, error) {
	return false, errors.New("only a Linux machine has an agent")
}

func ownContainer(_, _ string) (container.Record, bool) { return container.Record{}, false }
