//go:build linux

package python

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/lab/kit/realcluster"
)

func TestTheExecutorFoldersAndSecretsOnARealAgent(t *testing.T) {
	t.Parallel()
	c := realcluster.Start(t, realcluster.Options{Nodes: 1, Store: t.TempDir()})
	tests, err := filepath.Abs("tests")
	must(t, err)
	c.Env = append(c.Env, "TESTS="+tests)
	t.Log(c.Sh(`PYTHONPATH=$PYTHONPATH:$TESTS ` + realcluster.Python(t) + " -m unittest -v test_data test_executor 2>&1"))
	var mixed error
	if got := strings.TrimSpace(c.Sh(realcluster.Python(t) + " $TESTS/half_reset.py")); got != "['b', 'a']\n['b', 'a']" {
		mixed = fmt.Errorf("the calls gave %s", got)
	}
	knownbug.Shows(t, "executor-resets-half-a-state", `gave \['b', 'b'\]\n\['b', 'b'\]$`, mixed)
}
