//go:build linux

package kube_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

// serveBusyBox returns the address of a registry that has BusyBox under any name. Left to itself, it sleeps.
func serveBusyBox(t *testing.T) string {
	kubetest.Need(t, "busybox", "containerd")
	files := []linuxtest.Entry{{Name: "bin/busybox", Content: linuxtest.BusyBox(t), Mode: 0o755}}
	for _, name := range []string{"sh", "sleep", "cat", "dd", "seq"} {
		files = append(files, linuxtest.Entry{Name: "bin/" + name, Link: "busybox"})
	}
	address, _ := linuxtest.Registry(t, oci.ImageConfig{Cmd: []string{"sleep", "86400"}, Env: []string{"PATH=/bin"}}, linuxtest.Layer(t, files...))
	return address
}

func (r *rig) allowPulls(registry string) {
	r.Kubectl("create", "secret", "docker-registry", "pull", "--docker-server", registry, "--docker-username=me", "--docker-password=hunter2")
}

func TestAJobWithARealImageRunsOnARealNode(t *testing.T) {
	registry, node := serveBusyBox(t), linuxtest.NewNodeOf(t, 2, 4<<30)
	r := newKubernetes(t)
	r.startSublet(benchtest.Options{})
	providers := t.TempDir() // The machine may pull what is beneath cloud/.
	kubetest.Must(t, os.WriteFile(filepath.Join(providers, "config.yaml"),
		fmt.Appendf(nil, `{kind: CredentialProviderConfig, providers: [{name: cloud, matchImages: ["%s/cloud"]}]}`, registry), 0o600))
	kubetest.Must(t, os.WriteFile(filepath.Join(providers, "cloud"), fmt.Appendf(nil,
		"#!/bin/sh\necho '{\"kind\": \"CredentialProviderResponse\", \"auth\": {%q: {\"username\": \"me\", \"password\": \"hunter2\"}}}'", registry), 0o700))
	agent := kubetest.Start(t, filepath.Join(programs(), "sublet"), "agent", "--certs", r.sublet.CA.Folder(pki.Node, "metal"), "--brokers", r.sublet.Brokers[0],
		"--cgroup-parent", node.Path, "--cgroup-name", node.Scope.Name, "--cpus", node.Scope.CPUs, "--memory=4Gi", "--metrics=",
		"--state-dir", node.StateDir, "--run-dir", node.RunDir, "--containerd", linuxtest.Containerd(t),
		"--credential-providers", providers, "--credential-provider-bin-dir", providers)
	defer agent.End(syscall.SIGTERM)
	r.Kubectl("create", "service", "clusterip", "db", "--tcp=5432")
	adapter := r.startAdapter("--cluster-dns=10.96.0.10")
	r.awaitActive(adapter)
	r.allowPulls(registry)
	expect := func(want string, args ...string) {
		t.Helper()
		if got, _ := r.Try("", args...); !strings.Contains(want, "*") && got != want || !strings.Contains(got, strings.Trim(want, "*")) {
			t.Errorf("kubectl %s says %q, want %q", strings.Join(args, " "), got, want)
		}
	}

	r.Apply(exampleJob(t, exampleImage, registry+"/busybox:1", "      containers:", "      imagePullSecrets: [{name: pull}]\n      containers:"))
	r.Kubectl("wait", "--for=condition=Complete", "job/squares", "--timeout=3m")
	expect("3 squared is 9", "logs", "-l", "batch.kubernetes.io/job-completion-index=3")
	expect("*squared is*", "logs", "job/squares")

	for name, want := range map[string]string{"cloud": "Completed", "other": "StartError"} {
		r.Apply(fmt.Sprintf(`{apiVersion: v1, kind: Pod, metadata: {name: %s}, spec: {schedulerName: sublet, restartPolicy: Never,
		  containers: [{name: main, image: "%s/%[1]s/work:1", command: [seq, "1"], resources: {requests: {cpu: 100m, memory: 32Mi}}}]}}`, name, registry))
		r.AwaitValue("pod/"+name, ".status.containerStatuses[0].state.terminated.reason", want)
	}

	script := func(name, text, more, inside string) {
		r.Apply(fmt.Sprintf(`{apiVersion: v1, kind: Pod, metadata: {name: %s}, spec: {%s schedulerName: sublet, restartPolicy: Never,
		  imagePullSecrets: [{name: pull}], containers: [{%s name: main, image: "%s/busybox:1", command: [sh, -c, %q],
		  resources: {requests: {cpu: 100m, memory: 32Mi}}}]}}`, name, more, inside, registry, text))
	}
	r.Kubectl("create", "configmap", "words", "--from-literal=greeting=hello")
	r.Kubectl("create", "secret", "generic", "keys", "--from-literal=key=sesame")
	script("fed", `cat /etc/words/greeting; echo " $(KEY) as $(busybox id -u)" >/data/x; cat /data/x; seq 3; exit 7`,
		"securityContext: {runAsUser: 1234}, volumes: [{name: words, configMap: {name: words}}, {name: data, emptyDir: {}}],",
		"env: [{name: KEY, valueFrom: {secretKeyRef: {name: keys, key: key}}}], volumeMounts: [{name: words, mountPath: /etc/words}, {name: data, mountPath: /data}],")
	script("plain", `cd /var/run/secrets/kubernetes.io/serviceaccount; test -s ca.crt && cat /etc/resolv.conf namespace &&
		echo " $KUBERNETES_SERVICE_HOST $DB_SERVICE_PORT" && cat token`, "", "")
	r.AwaitValue("pod/plain", phase, "Succeeded")
	given, token, _ := strings.Cut(r.Kubectl("logs", "plain"), " 5432\n")
	if given != "search default.svc.cluster.local svc.cluster.local cluster.local\nnameserver 10.96.0.10\noptions ndots:5\ndefault 10.96.0.1" {
		t.Errorf("a plain pod was given %q", given)
	}
	expect("*system:serviceaccount:default:default*", "--token", token, "auth", "whoami")
	script("sealed", `echo changed >/etc/words/greeting || echo >/etc/words/new || echo >/kept/new || cat /etc/words/greeting >/dev/termination-log; exit 3`,
		"volumes: [{name: words, configMap: {name: words}}, {name: kept, emptyDir: {}}],",
		"volumeMounts: [{name: words, mountPath: /etc/words}, {name: kept, mountPath: /kept, readOnly: true}],")
	r.AwaitValue("pod/sealed", ".status.containerStatuses[0].state.terminated.message", "hello")
	script("exposed", "true", "hostNetwork: true,", "")
	r.awaitDescribed("pod/exposed", "spec.hostNetwork")
	script("greedy", "dd if=/dev/zero of=/dev/null bs=100M count=1", "", "")
	other := map[string]string{"amd64": "arm64", "arm64": "amd64"}[runtime.GOARCH]
	script("foreign", "true", "nodeSelector: {kubernetes.io/arch: "+other+"},", "")
	script("native", "true", "nodeSelector: {kubernetes.io/os: linux, kubernetes.io/arch: "+runtime.GOARCH+"},", "")
	script("slow", "echo first; sleep 5; echo last", "", "")
	r.AwaitValue("pod/slow", phase, "Running")
	expect("first\nlast", "logs", "--follow", "slow")
	r.AwaitValue("pod/fed", ".status.containerStatuses[0].state.terminated.exitCode", "7")
	expect("hello sesame as 1234\n1\n2\n3", "logs", "fed")
	expect("2\n3", "logs", "fed", "--tail=2")
	expect("hel", "logs", "fed", "--limit-bytes=3")
	expect("*timestamps: a pod on Sublet*", "logs", "fed", "--timestamps")
	r.AwaitValue("pod/greedy", ".status.containerStatuses[0].state.terminated.reason", "OOMKilled")
	r.AwaitValue("pod/native", phase, "Succeeded")
	r.AwaitValue("pod/foreign", waitingFor, "WaitingForCapacity")

	// The adapter's port gives logs only to those whom the cluster lets have them.
	url := "https://127.0.0.1:" + r.Get("node/sublet", ".status.daemonEndpoints.kubeletEndpoint.Port") + "/containerLogs/default/fed/main"
	for who, caller := range map[string]struct {
		ca      pkitest.CA
		name    string
		allowed bool
	}{"the API server": {r.CA, "kube-apiserver", true}, "another user": {r.CA, "somebody", false}, "an impostor": {pkitest.New(t), "kube-apiserver", false}} {
		bundle := caller.ca.Bundle(pki.Viewer, caller.name)
		pair, err := tls.X509KeyPair(bundle.Cert, bundle.Key)
		kubetest.Must(t, err)
		config := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }}
		var text []byte
		if response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config}}).Get(url); err == nil {
			text, _ = io.ReadAll(response.Body)
			_ = response.Body.Close()
		}
		if strings.Contains(string(text), "sesame") != caller.allowed {
			t.Errorf("%s was told %q", who, text)
		}
	}

	script("endless", "echo begun; sleep 86400", "", "")
	r.AwaitValue("pod/endless", phase, "Running")
	reader := kubetest.Start(t, "kubectl", "--kubeconfig", r.Kubeconfig, "logs", "--follow", "endless")
	reader.Await("the log to begin", func() bool { return strings.Contains(reader.Output(), "begun") })
	adapter.End(syscall.SIGTERM)
	if reader.End(syscall.Signal(0)); reader.ProcessState.Success() && !strings.Contains(reader.Output(), "this log is not whole") {
		t.Errorf("a log that a stopping adapter cut passed for a whole one: %q", reader.Output())
	}
}
