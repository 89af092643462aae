package main

import "testing"

func TestAnExportedLoginGoesOnlyToItsOwnRegistry(t *testing.T) {
	t.Setenv("SUBLET_LOGIN", "me:secret")
	for _, c := range []struct {
		registry, image string
		sent, refused   bool
	}{
		{"ours.example:5000", "ours.example:5000/job", true, false},
		{"docker.io", "me/job:1", true, false},
		{"ours.example", "theirs.example/job", false, false},
		{"ours.example", "job", false, false},
		{"", "theirs.example/job", false, true},
		{"ours", "ours/job", false, true},
		{"https://ours.example", "ours.example/job", false, true},
	} {
		flags := specFlags{CPU: "1", Memory: "1Gi", Image: c.image, Login: "me:secret", LoginRegistry: c.registry}
		if spec, err := flags.spec(); (err != nil) != c.refused || err == nil && (spec.Login != nil) != c.sent {
			t.Errorf("%+v: %+v, %v", c, spec, err)
		}
	}
}
