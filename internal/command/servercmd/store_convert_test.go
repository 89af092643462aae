package servercmd

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFolderWhoseMountIsMissingDoesNotPassForAConvertedStore(t *testing.T) {
	var command convertStoreCmd
	command.Store = t.TempDir()
	if err := command.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "is it mounted") {
		t.Errorf("it ends with %v", err)
	}
}
