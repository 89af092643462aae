package podspec

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// stock is a Job's pod as the API server returns it.
const stock = `
metadata:
  name: squares-3-x7k2p
  namespace: team
  labels: {batch.kubernetes.io/job-completion-index: "3"}
  ownerReferences: [{kind: Job, name: squares, controller: true}]
spec:
  schedulerName: sublet
  restartPolicy: Never
  hostname: squares-3
  dnsPolicy: ClusterFirst
  enableServiceLinks: true
  preemptionPolicy: PreemptLowerPriority
  priority: 0
  securityContext: {}
  serviceAccount: default
  serviceAccountName: default
  terminationGracePeriodSeconds: 30
  tolerations: [{key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute, tolerationSeconds: 300}]
  volumes:
    - name: kube-api-access-abcde
      projected:
        defaultMode: 420
        sources:
          - serviceAccountToken: {path: token, expirationSeconds: 3607}
          - configMap: {name: kube-root-ca.crt, items: [{key: ca.crt, path: ca.crt}]}
          - downwardAPI: {items: [{path: namespace, fieldRef: {apiVersion: v1, fieldPath: metadata.namespace}}]}
  containers:
    - name: main
      image: registry.example/team/work:1
      imagePullPolicy: IfNotPresent
      terminationMessagePath: /dev/termination-log
      terminationMessagePolicy: File
      env: [{name: INDEX, valueFrom: {fieldRef: {fieldPath: "metadata.labels['batch.kubernetes.io/job-completion-index']"}}}]
      resources: {requests: {cpu: 1500m, memory: 1Gi}}
      volumeMounts: [{name: kube-api-access-abcde, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}]
`

// podWith returns the stock pod, with some fields of its spec and of its container replaced.
func podWith(t *testing.T, spec, inside string) *corev1.Pod {
	t.Helper()
	pod := new(corev1.Pod)
	err := yaml.UnmarshalStrict([]byte(stock), pod)
	k := &pod.Spec.Containers[0]
	for prefix, clear := range map[string]func(){
		"volumes:": func() { pod.Spec.Volumes = nil }, "volumeMounts:": func() { k.VolumeMounts = nil }, "env:": func() { k.Env = nil },
		"resources:": func() { k.Resources = corev1.ResourceRequirements{} },
	} {
		if strings.Contains(spec+inside, prefix) {
			clear()
		}
	}
	if err := errors.Join(err, yaml.UnmarshalStrict([]byte("{"+inside+"}"), k), yaml.UnmarshalStrict([]byte("{"+spec+"}"), &pod.Spec)); err != nil {
		t.Fatal(err)
	}
	return pod
}

func lookup(ref Ref) (Object, error) {
	if data, ok := map[Ref]Data{
		{false, "words"}:            {"a": []byte("apple"), "b": []byte("banana")},
		{false, "kube-root-ca.crt"}: {"ca.crt": []byte("authority")},
		{true, "keys"}:              {"a": []byte("sesame")},
		{true, "binary"}:            {"a": []byte("sesame\x00")},
		{true, "pull"}: {corev1.DockerConfigJsonKey: []byte(`{"auths": {"registry.example": {"username": "all", "password": "x"},
			"registry.example/team": {"auth": "dGVhbTpwOnE="}, "https://index.docker.io/v1/": {"username": "hub", "password": "y"}}}`)},
	}[ref]; ok {
		return Object{Data: data}, nil
	}
	return Object{}, ErrMissing
}

func build(t *testing.T, spec, inside string) (*container.Spec, error) {
	t.Helper()
	pod := podWith(t, spec, inside)
	if err := Check(pod); err != nil {
		return nil, err
	}
	return Build(pod, lookup, bare)
}

// bare is a cluster with no DNS and no Services.
var bare = Cluster{Token: func(*corev1.ServiceAccountTokenProjection) (string, error) { return "signed", nil }}

func TestAStockPodBecomesASpec(t *testing.T) {
	const account = "/var/run/secrets/kubernetes.io/serviceaccount"
	got, err := build(t, "", "")
	want := &container.Spec{
		Files: []container.File{
			{Path: account, Folder: true, Mode: 0o777, ReadOnly: true}, {Path: account + "/token", Content: []byte("signed"), Mode: 0o644},
			{Path: account + "/ca.crt", Content: []byte("authority"), Mode: 0o644}, {Path: account + "/namespace", Content: []byte("team"), Mode: 0o644},
		},
		Image: "registry.example/team/work:1", Env: map[string]string{"INDEX": "3", "HOSTNAME": "squares-3"},
		Request: grant.Resources{CPU: 1500, Memory: grant.GiB}, Notice: 30 * time.Second,
		Labels: map[string]string{
			container.KindLabel: "team/squares", container.LogLabel: container.LogTail, container.PullLabel: container.PullIfNotPresent,
			container.MessageLabel: container.MessagePath, container.ClusterDNSLabel: "team", container.LeftoversLabel: container.LeftoversKilled,
		},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestWhatIsHonouredReachesTheSpec(t *testing.T) {
	got, err := build(t, `priority: 7, activeDeadlineSeconds: 60, securityContext: {runAsUser: 1, runAsGroup: 2}, imagePullSecrets: [{name: none}, {name: pull}],
		volumes: [{name: w, configMap: {name: words}}, {name: k, secret: {secretName: keys, defaultMode: 256, items: [{key: a, path: in/key}]}},
		{name: e, emptyDir: {}}, {name: o, secret: {secretName: none, optional: true}}]`,
		`command: [run, "$(A)"], args: ["$$(A)", "$(NONE)", "$(B)$"], workingDir: /w, securityContext: {runAsUser: 3, capabilities: {drop: [ALL]}},
		resources: {requests: {cpu: 1, memory: 1Gi}, limits: {cpu: 2, memory: 2Gi}},
		envFrom: [{configMapRef: {name: words}, prefix: W}, {secretRef: {name: none, optional: true}}],
		env: [{name: A, value: "$(Wa) $(B)"}, {name: B, valueFrom: {secretKeyRef: {name: keys, key: a}}}, {name: Wb, value: berry},
		{name: C, valueFrom: {configMapKeyRef: {name: words, key: none, optional: true}}}],
		volumeMounts: [{name: w, mountPath: /words}, {name: w, mountPath: /etc/b.conf, subPath: b}, {name: k, mountPath: /keys, subPath: in},
		{name: e, mountPath: /data}, {name: o, mountPath: /o}]`)
	folder := func(path string) container.File { return container.File{Path: path, Folder: true, Mode: 0o777} }
	file := func(path, text string, mode uint32) container.File {
		return container.File{Path: path, Content: []byte(text), Mode: mode}
	}
	sealed := func(f container.File) container.File {
		f.ReadOnly = true
		return f
	}
	want := &container.Spec{
		Image: "registry.example/team/work:1", Command: []string{"run", "apple $(B)"}, Args: []string{"$(A)", "$(NONE)", "sesame$"}, Dir: "/w", User: "3:2",
		Env: map[string]string{"Wa": "apple", "Wb": "berry", "A": "apple $(B)", "B": "sesame", "HOSTNAME": "squares-3"},
		Files: []container.File{
			sealed(folder("/words")), file("/words/a", "apple", 0o644), file("/words/b", "banana", 0o644),
			sealed(folder("/keys")), file("/keys/key", "sesame", 0o400), folder("/data"), sealed(folder("/o")), sealed(file("/etc/b.conf", "banana", 0o644)),
		},
		Login: &container.Login{User: "team", Password: "p:q"}, Request: grant.Resources{CPU: grant.Core, Memory: 2 * grant.GiB},
		Priority: 7, Notice: 30 * time.Second, Deadline: time.Minute, Labels: map[string]string{
			container.KindLabel: "team/squares", container.LogLabel: container.LogTail, container.PullLabel: container.PullIfNotPresent, container.CPULimitLabel: "2000",
			container.MessageLabel: container.MessagePath, container.ClusterDNSLabel: "team", container.LeftoversLabel: container.LeftoversKilled,
		},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v and %v\nwant %+v", got, err, want)
	}
}

func TestAPullSecretGoesOnlyToItsRegistry(t *testing.T) {
	for image, want := range map[string]string{
		"registry.example/teams/work:1": "all", "alpine:3": "hub", "registry.example.org/team/work:1": "", "registry.example:5000/team/work:1": "",
	} {
		spec, err := build(t, "imagePullSecrets: [{name: pull}]", fmt.Sprintf("image: %q", image))
		if err != nil || (spec.Login == nil) != (want == "") || spec.Login != nil && spec.Login.User != want {
			t.Errorf("%s: got %+v and %v", image, spec, err)
		}
	}
}

func TestWhatCannotBeHonouredIsNamed(t *testing.T) {
	bomb := "{name: V0, value: xxxxxxxx}"
	for i := range 60 {
		bomb += fmt.Sprintf(`, {name: V%d, value: "$(V%d)$(V%[2]d)"}`, i+1, i)
	}
	for _, c := range []struct{ spec, inside, named string }{
		{"restartPolicy: OnFailure", "", "spec.restartPolicy"},
		{"initContainers: [{name: a}]", "", "spec.initContainers"},
		{"containers: [{name: a}, {name: b}]", "", "spec.containers"},
		{"nodeSelector: {a: b}, hostPID: true", "", "spec.hostPID, spec.nodeSelector[a]"},
		{"affinity: {podAntiAffinity: {}}", "", "spec.affinity.podAntiAffinity"},
		{"runtimeClassName: gvisor", "", "spec.runtimeClassName"},
		{"hostUsers: false", "", "spec.hostUsers"},
		{"volumes: [{name: kube-api-access-a, projected: {sources: [{serviceAccountToken: {audience: cloud, expirationSeconds: 3607}}]}}]", "", "sources[0].serviceAccountToken"},
		{"volumes: [{name: kube-api-access-a, projected: {sources: [{secret: {name: keys}}]}}]", "", "sources[0].secret"},
		{"", "terminationMessagePolicy: FallbackToLogsOnError", "terminationMessagePolicy"},
		{"securityContext: {seccompProfile: {type: Unconfined}}", "", "spec.securityContext.seccompProfile"},
		{"securityContext: {seccompProfile: {type: RuntimeDefault}}", "securityContext: {seccompProfile: {type: Localhost}}", "spec.containers[0].securityContext.seccompProfile"},
		{"securityContext: {runAsUser: 0}", "", "runAsUser"},
		{"volumes: [{name: a, persistentVolumeClaim: {claimName: a}}]", "", "spec.volumes[0].persistentVolumeClaim"},
		{"volumes: [{name: a, projected: {}}]", "", "spec.volumes[0].projected"},
		{"volumes: [{name: a, emptyDir: {medium: Memory}}]", "", "spec.volumes[0].emptyDir.medium"},
		{"volumes: [{name: a, emptyDir: {}}]", "volumeMounts: [{name: a, mountPath: /a}, {name: a, mountPath: /b}]", "volumeMounts[1]"},
		{"volumes: [{name: a, emptyDir: {}}]", "volumeMounts: [{name: a, mountPath: /dev/shm}]", "volumeMounts[0].mountPath"},
		{"terminationGracePeriodSeconds: 9000000000000000000", "", "spec.terminationGracePeriodSeconds"},
		{"", "livenessProbe: {}, tty: true", "spec.containers[0].livenessProbe, spec.containers[0].tty"},
		{"", "imagePullPolicy: Always", "imagePullPolicy"},
		{"", "image: UPPER", "spec.containers[0].image"},
		{"", "securityContext: {privileged: true}", "securityContext.privileged"},
		{"", "securityContext: {capabilities: {add: [NET_ADMIN]}}", "capabilities.add"},
		{"", "resources: {requests: {cpu: 1}}", "resources.requests.memory"},
		{"", "resources: {requests: {cpu: 1, memory: 1Gi, nvidia.com/gpu: 1}}", "resources[nvidia.com/gpu]"},
		{"", "resources: {requests: {cpu: 9E, memory: 1Gi}}", "the CPU request"},
		{"", "env: [{name: IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}]", "status.podIP"},
		{"", "envFrom: [{secretRef: {name: binary}}]", "env (it"},
		{"", "env: [" + bomb + "]", "$(VARIABLES)"},
	} {
		_, err := build(t, c.spec, c.inside)
		if _, ok := errors.AsType[*UnsupportedError](err); !ok || !strings.Contains(err.Error(), c.named) || strings.Contains(err.Error(), "sesame") {
			t.Errorf("%s %.80s: got %v, want it to name %s", c.spec, c.inside, err, c.named)
		}
	}
}

func TestWhatIsMissingMayComeLater(t *testing.T) {
	for inside, want := range map[string]string{
		"envFrom: [{configMapRef: {name: none}}]":                           `configmap "none": not found`,
		"env: [{name: A, valueFrom: {secretKeyRef: {name: keys, key: z}}}]": `secret "keys": key "z": not found`,
	} {
		if _, err := build(t, "", inside); !errors.Is(err, ErrMissing) || err.Error() != want {
			t.Errorf("%s: %v", inside, err)
		}
	}
}
