// Package knownbug marks a test as expected to fail, for a bug that docs/known-issues.md lists.
package knownbug

import (
	"regexp"
	"testing"
)

// Shows passes only while a bug is there, and shows as it is known to. The test does what users would, checks what is
// promised, and gives the outcome as broken: nil if the promise held. The id is that of the bug's line in the manual, and
// the error's text must match the regular expression as.
func Shows(t testing.TB, id, as string, broken error) {
	t.Helper()
	switch {
	case broken == nil:
		t.Errorf("known bug %s no longer shows: make this an ordinary test, and take the bug out of the manual", id)
	case !regexp.MustCompile(as).MatchString(broken.Error()):
		t.Errorf("known bug %s shows as %q, which does not match %q", id, broken, as)
	default:
		t.Logf("expected to fail, for known bug %s: %v", id, broken)
	}
}
