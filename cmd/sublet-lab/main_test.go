package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"sublet.example/sublet/internal/ops/cli/clitest"
)

// TestMain puts this program on the PATH, for the scripts and for the tests that run it themselves.
func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"sublet-lab": main}) }

func TestScripts(t *testing.T) {
	t.Parallel()
	clitest.RunScripts(t)
}
