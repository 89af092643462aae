package main

import (
	"fmt"
	"runtime"

	"sublet.example/sublet/internal/base/metrics"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	_, err := fmt.Printf("sublet %s %s %s/%s\n", metrics.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
