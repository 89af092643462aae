//go:build linux

package python

import (
	"path/filepath"
	"testing"

	"sublet.example/sublet/internal/lab/kit/realcluster"
)

func TestTheExecutorFoldersAndSecretsOnARealAgent(t *testing.T) {
	t.Parallel()
	c := realcluster.Start(t, realcluster.Options{Nodes: 1, Store: t.TempDir()})
	tests, err := filepath.Abs("tests")
	must(t, err)
	c.Env = append(c.Env, "TESTS="+tests)
	t.Log(c.Sh(`PYTHONPATH=$PYTHONPATH:$TESTS ` + realcluster.Python(t) + " -m unittest -v test_data test_executor 2>&1"))
}
