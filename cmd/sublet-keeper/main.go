//go:build linux

// Command sublet-keeper is a node's dead-man switch. While the agent is dead or frozen it holds batch to the least
// CPU, and kills batch when the memory reserve is breached or the grant's hold ends. It has no network code.
//
// Because it is small and so starts quickly, it is also the launcher that sets up each container and, as
// `sublet-keeper hold`, the hook that holds a service's start until batch has made room. As `sublet-keeper ushers`, which
// the agent starts, it is the node's ushers.
package main

import (
	"os"

	"sublet.example/sublet/internal/node/linux"
)

func main() { os.Exit(linux.KeeperMain(os.Args[1:])) }
