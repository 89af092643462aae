//go:build linux

package daemon

import (
	"testing"

	"sublet.example/sublet/grant"
)

func TestARuleIsReadAsPeopleTypeIt(t *testing.T) {
	var r Rule
	err := r.UnmarshalText([]byte("unit=web.service, cpu=500m, memory=4GiB"))
	if want := (grant.Resources{CPU: 500, Memory: 4 * grant.GiB}); err != nil || r.Unit != "web.service" || r.Request != want {
		t.Errorf("got %+v, %v", r.Rule, err)
	}
}
