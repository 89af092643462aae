//go:build linux

package linux_test

import (
	"testing"

	"sublet.example/sublet/container"
)

func TestAContainerHasAUTF8LocaleUnlessItChoosesOne(t *testing.T) {
	r := open(t, newNode(t, 1))
	for id, c := range map[container.ID]struct {
		env  map[string]string
		want string
	}{
		"none":  {nil, "C.UTF-8\n"},
		"own":   {map[string]string{"LANG": "de_DE"}, "de_DE\n"},
		"empty": {map[string]string{"LANG": ""}, "\n"},
		"all":   {map[string]string{"LC_ALL": "C"}, "unset\n"},
	} {
		s := shell("echo ${LANG-unset}")
		s.Env = c.env
		if got := r.run(id, s); got != c.want {
			t.Errorf("with %v, LANG is %q", c.env, got)
		}
	}
}
