package podspec

import "testing"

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
