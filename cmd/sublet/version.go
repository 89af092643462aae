package main

import (
	"fmt"
	"runtime"

	"sublet.example/sublet/internal/base/release"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	_, err := fmt.Printf("sublet %s %s %s/%s\n", release.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
