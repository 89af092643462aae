package podspec

import (
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"sigs.k8s.io/yaml"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/clusterdns"
)

func TestBinaryDataIsForVolumesOnly(t *testing.T) {
	mixed := func(Ref) (Object, error) {
		return Object{Data: Data{"text": []byte("a")}, Binary: Data{"blob": []byte("b")}}, nil
	}
	spec, err := Build(podWith(t, "volumes: [{name: v, configMap: {name: m}}]", "envFrom: [{configMapRef: {name: m}}], volumeMounts: [{name: v, mountPath: /v}]"), mixed, bare)
	if err != nil {
		t.Fatal(err)
	}
	inVolume := slices.ContainsFunc(spec.Files, func(f container.File) bool { return f.Path == "/v/blob" && string(f.Content) == "b" })
	if _, inEnv := spec.Env["blob"]; inEnv || spec.Env["text"] != "a" || !inVolume {
		t.Errorf("the variables are %v, and the files %v", spec.Env, spec.Files)
	}
	if _, err := Build(podWith(t, "", "env: [{name: B, valueFrom: {configMapKeyRef: {name: m, key: blob}}}]"), mixed, bare); !errors.Is(err, ErrMissing) {
		t.Errorf("a variable from a binary key gives %v", err)
	}
}

func TestWhatANodeWouldReadOtherwiseIsRejected(t *testing.T) {
	const mount = "volumeMounts: [{name: v, mountPath: /v}]"
	for _, c := range []struct{ spec, inside, want string }{
		{"", "env: [{name: HOSTNAME, value: db.example.com}]", "HOSTNAME"},
		{"", "env: [{name: HOSTNAME, value: squares-3}]", ""},
		{"volumes: [{name: v, secret: {secretName: keys, defaultMode: 0}}]", mount, "defaultMode"},
		{"volumes: [{name: v, configMap: {name: words, items: [{key: a, path: a, mode: 0}]}}]", mount, "mode"},
		{"volumes: [{name: v, configMap: {name: words, defaultMode: 0, items: [{key: a, path: a, mode: 256}]}}]", mount, ""},
	} {
		_, err := build(t, c.spec, c.inside)
		if _, rejected := errors.AsType[*UnsupportedError](err); (err == nil) != (c.want == "") || err != nil && (!rejected || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s %s: got %v, want a rejection for %q", c.spec, c.inside, err, c.want)
		}
	}
}

// ignored returns an error if two pods are both accepted, and a node is sent the same for each.
func ignored(t *testing.T, with, without [2]string) error {
	t.Helper()
	plain, err := build(t, without[0], without[1])
	if err != nil {
		t.Fatal(err)
	}
	if spec, err := build(t, with[0], with[1]); err == nil && reflect.DeepEqual(spec, plain) {
		return fmt.Errorf("accepted and ignored: %v", with)
	}
	return nil
}

func TestEachFieldThatANodeMustHonourReachesIt(t *testing.T) {
	const volume, mount = "volumes: [{name: v, emptyDir: {}}]", "volumeMounts: [{name: v, mountPath: /v%s}]"
	if err := errors.Join(
		ignored(t, [2]string{volume, fmt.Sprintf(mount, ", readOnly: true")}, [2]string{volume, fmt.Sprintf(mount, "")}),
		ignored(t, [2]string{"dnsPolicy: ClusterFirst"}, [2]string{"dnsPolicy: Default"}), // With no cluster-dns.
		ignored(t, [2]string{"hostNetwork: true, dnsPolicy: Default"}, [2]string{"dnsPolicy: Default"}),
		ignored(t, [2]string{}, [2]string{1: `terminationMessagePath: ""`}),
	); err != nil {
		t.Error(err)
	}
}

func TestWhatComesFromTheAPIServerIsReadOnlyUnasked(t *testing.T) {
	spec, err := build(t, "volumes: [{name: m, configMap: {name: words}}, {name: s, secret: {secretName: keys}}, {name: e, emptyDir: {}}]",
		"volumeMounts: [{name: m, mountPath: /m}, {name: s, mountPath: /e/key, subPath: a}, {name: e, mountPath: /e}]")
	if err != nil {
		t.Fatal(err)
	}
	var sealed []string
	for _, f := range spec.Files {
		if f.ReadOnly {
			sealed = append(sealed, f.Path)
		}
	}
	if !slices.Equal(sealed, []string{"/m", "/e/key"}) {
		t.Errorf("read-only are %v", sealed)
	}
}

func TestOnlyClusterFirstOffTheHostsNetworkGetsTheClustersDNS(t *testing.T) {
	cluster := bare
	cluster.DNS = clusterdns.New([]netip.Addr{netip.MustParseAddr("10.0.0.10"), netip.MustParseAddr("10.0.0.11")}, "shop.local")
	const clusters = "search team.svc.shop.local svc.shop.local shop.local\nnameserver 10.0.0.10\nnameserver 10.0.0.11\noptions ndots:5\n"
	for spec, want := range map[string]string{
		"": clusters, "hostNetwork: true, dnsPolicy: ClusterFirstWithHostNet": clusters,
		"dnsPolicy: Default": "", "hostNetwork: true": "",
	} {
		built, err := Build(podWith(t, spec, ""), lookup, cluster)
		if err != nil {
			t.Fatal(err)
		}
		var got string
		if first := built.Files[0]; first.Path == "/etc/resolv.conf" {
			got = string(first.Content)
		}
		if got != want || (built.Labels[container.ClusterDNSLabel] == "team") != (want != "") {
			t.Errorf("with %q, its resolver is %q", spec, got)
		}
	}
}

func TestServicesBecomeVariablesThatThePodsOwnReplace(t *testing.T) {
	cluster := bare
	if err := yaml.UnmarshalStrict([]byte(`[{metadata: {name: my-db}, spec: {clusterIP: "fd00::1", ports: [{name: a-b, port: 53, protocol: UDP}]}},
		{metadata: {name: headless}, spec: {clusterIP: None, ports: [{port: 1, protocol: TCP}]}}]`), &cluster.Services); err != nil {
		t.Fatal(err)
	}
	spec, err := Build(podWith(t, "", `env: [{name: MY_DB_SERVICE_PORT, value: "1$(MY_DB_SERVICE_PORT)"}]`), lookup, cluster)
	want := map[string]string{
		"HOSTNAME": "squares-3", "MY_DB_SERVICE_HOST": "fd00::1", "MY_DB_SERVICE_PORT": "153", "MY_DB_SERVICE_PORT_A_B": "53",
		"MY_DB_PORT": "udp://[fd00::1]:53", "MY_DB_PORT_53_UDP": "udp://[fd00::1]:53",
		"MY_DB_PORT_53_UDP_PROTO": "udp", "MY_DB_PORT_53_UDP_PORT": "53", "MY_DB_PORT_53_UDP_ADDR": "fd00::1",
	}
	if err != nil || !reflect.DeepEqual(spec.Env, want) {
		t.Errorf("got %+v and %v", spec, err)
	}
}

// The adapter relies on this: it offers a pod to a node of any level.
func TestAPodNeedsNoMoreThanTheOldestNodeHas(t *testing.T) {
	if spec, err := build(t, "", ""); err != nil || spec.Level() != grant.Level030 {
		t.Errorf("got %+v and %v", spec, err)
	}
}

func TestAFilesOwnerIsRejectedByName(t *testing.T) {
	const token = "serviceAccountToken: {path: t, expirationSeconds: 3607"
	for volume, want := range map[string]string{
		"secret: {secretName: keys, defaultUser: 7}":                                                                                         "secret.defaultUser",
		"secret: {secretName: keys, items: [{key: a, path: a, user: 7}]}":                                                                    "secret.items[0].user",
		"configMap: {name: words, defaultUser: 7}":                                                                                           "configMap.defaultUser",
		"configMap: {name: words, items: [{key: a, path: a, user: 7}]}":                                                                      "configMap.items[0].user",
		"projected: {defaultUser: 7, sources: [{" + token + "}}]}":                                                                           "projected.defaultUser",
		"projected: {sources: [{" + token + ", user: 7}}]}":                                                                                  "serviceAccountToken.user",
		"projected: {sources: [{" + token + "}}, {configMap: {name: m, items: [{key: a, path: a, user: 7}]}}]}":                              "configMap.items[0].user",
		"projected: {sources: [{" + token + "}}, {downwardAPI: {items: [{path: ns, user: 7, fieldRef: {fieldPath: metadata.namespace}}]}}]}": "downwardAPI.user",
	} {
		if err := Check(podWith(t, "volumes: [{name: v, "+volume+"}]", "")); err == nil || !strings.HasSuffix(err.Error(), want) {
			t.Errorf("%s: got %v", volume, err)
		}
	}
}

func TestAPullSecretWithNoNameIsPassedOver(t *testing.T) {
	refuses := func(r Ref) (Object, error) {
		if r.Name == "" {
			return Object{}, errors.New("resource name may not be empty")
		}
		return lookup(r)
	}
	if _, err := Build(podWith(t, "imagePullSecrets: [{}]", ""), refuses, bare); err != nil {
		t.Error(err)
	}
}
