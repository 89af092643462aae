package podspec

import (
	"strings"
	"testing"
)

func TestAPodSeesWhatItsMountsSay(t *testing.T) {
	const volumes = "volumes: [{name: words, configMap: {name: words}}, {name: keys, secret: {secretName: keys}}]"
	for mounts, want := range map[string]string{
		"[{name: keys, mountPath: /conf/a, subPath: a}, {name: words, mountPath: /conf}]": "sesame",
		"[{name: words, mountPath: /conf, subPath: .}]":                                   "apple",
	} {
		spec, err := Build(podWith(t, volumes, "volumeMounts: "+mounts), lookup, bare)
		if err != nil {
			t.Fatal(err)
		}
		var got string
		for _, f := range spec.Files {
			if f.Path == "/conf/a" {
				got = string(f.Content)
			}
		}
		if got != want {
			t.Errorf("%s: /conf/a holds %q, want %q", mounts, got, want)
		}
	}
}

func TestAMountHidesWhatAnOuterOneHasThere(t *testing.T) {
	const volumes = `volumes: [{name: outer, configMap: {name: words, items: [{key: a, path: conf.d/a}, {key: b, path: conf.db}]}},
		{name: keys, secret: {secretName: keys, items: [{key: a, path: key}]}}, {name: empty, emptyDir: {}}]`
	for inner, want := range map[string]string{
		"name: keys, mountPath: /app/conf.d":               "/app /app/conf.db /app/conf.d /app/conf.d/key",
		"name: keys, mountPath: /app/conf.d, subPath: key": "/app /app/conf.db /app/conf.d",
		"name: empty, mountPath: /app/conf.d":              "/app /app/conf.db /app/conf.d",
	} {
		spec, err := Build(podWith(t, volumes, "volumeMounts: [{"+inner+"}, {name: outer, mountPath: /app}]"), lookup, bare)
		if err != nil {
			t.Fatal(err)
		}
		var paths []string
		for _, f := range spec.Files {
			paths = append(paths, f.Path)
		}
		if got := strings.Join(paths, " "); got != want {
			t.Errorf("with {%s} it has %s, want %s", inner, got, want)
		}
	}
}

func TestTheDeeperMountComesLastThoughOnlyALinkPutsItInside(t *testing.T) {
	spec, err := Build(podWith(t, "volumes: [{name: words, configMap: {name: words}}, {name: keys, secret: {secretName: keys}}]",
		"volumeMounts: [{name: keys, mountPath: /var/run/app/a, subPath: a}, {name: words, mountPath: /run/app}]"), lookup, bare)
	if err != nil || spec.Files[len(spec.Files)-1].Path != "/var/run/app/a" {
		t.Errorf("got %+v and %v", spec, err)
	}
}
