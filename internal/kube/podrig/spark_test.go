//go:build linux

package podrig

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// sparkHome returns conda-forge's Spark, Java and Python.
func sparkHome(r *Rig) string {
	home := os.Getenv("SUBLET_TEST_SPARK")
	if home == "" {
		r.t.Skip("this test needs Spark; .ci/pods installs it, and runs the test")
	}
	return home
}

// sparkImage serves the executors' image. It also has the class Heap, in /opt.
func sparkImage(r *Rig) string {
	home, classes := sparkHome(r), r.t.TempDir()
	r.host(filepath.Join(home, "lib/jvm/bin/javac"), "-d", classes, "testdata/Heap.java")
	return r.AddImage("spark", []string{"executor"}, r.Base, []byte(r.read(home, "layer.tar")), linuxtest.Layer(r.t,
		linuxtest.Entry{Name: "bin/executor", Content: r.read("testdata/executor"), Mode: 0o755},
		linuxtest.Entry{Name: "etc/passwd", Content: "root:x:0:0::/tmp:/bin/sh\n", Mode: 0o644},
		linuxtest.Entry{Name: "opt/Heap.class", Content: r.read(classes, "Heap.class"), Mode: 0o644}))
}

// TestSpark runs the manual's page.
func TestSpark(t *testing.T) {
	r := Start(t, Options{Memory: 6 * grant.GiB})
	home, conf := sparkHome(r), t.TempDir()
	r.must(os.WriteFile(filepath.Join(conf, "spark-defaults.conf"), []byte(kubetest.Example(t, "spark.md", "Lend the executors")), 0o600))
	checkout := startService(r, "checkout", 500, 4700)
	r.Kubectl("create", "namespace", "spark")
	driver := kubetest.Start(t, "env", "KUBECONFIG="+r.Kubeconfig, "HOME="+conf, "SPARK_CONF_DIR="+conf, "SPARK_LOCAL_DIRS="+conf,
		"JAVA_HOME="+home+"/lib/jvm", "SPARK_LOCAL_IP="+kubetest.HostFromGuest,
		home+"/bin/python", "testdata/shuffle.py", fmt.Sprint("k8s://https://127.0.0.1:", r.Port), sparkImage(r))
	says := func(text string) {
		t.Helper()
		r.Await("the driver to say "+text, func() bool {
			if strings.Contains(driver.Output(), "Traceback") {
				t.Fatal("the job failed")
			}
			return strings.Contains(driver.Output(), text)
		})
	}
	says("both executors are in")
	says("the reduce stage has begun")
	checkout.surge()
	r.Await("an executor to be reclaimed", func() bool {
		return strings.Contains(r.Kubectl("get", "-n", "spark", "events", "--field-selector=reason=ReclaimedMemory"), "-exec-")
	})
	if strings.Contains(driver.Output(), "the sums are") {
		t.Fatal("the job was over before the surge")
	}
	checkout.calm()
	says("the sums are")
	if !strings.Contains(driver.Output(), "the sums are right") {
		t.Error("the sums are wrong")
	}
}

// TestALargeJVM has a heap of 4 GiB, on memory and CPUs that a service has requested.
func TestALargeJVM(t *testing.T) {
	r := Start(t, Options{Memory: 10 * grant.GiB, CPUs: 4, Packaged: true})
	checkout := startService(r, "checkout", 3500, 8400)
	r.Apply(job("jvm", "", fmt.Sprintf(`containers: [{name: main, image: %q, command: [java, -Xms4g, -Xmx4g, -cp, /opt, Heap, "3000"],
	  resources: {requests: {cpu: 1, memory: 4600Mi}}}]`, sparkImage(r))))
	var pod string
	r.Await("its pod", func() bool {
		pod = r.Kubectl("get", "pods", "-o", "jsonpath={.items[*].metadata.name}")
		return pod != ""
	})
	r.Await("the heap to fill", func() bool {
		if r.Get("pod/"+pod, ".metadata.name") == "" {
			t.Fatal("it was killed:\n", r.Kubectl("get", "events"))
		}
		log, _ := r.Try("", "logs", pod) // It fails until the container starts.
		return strings.Contains(log, "filled")
	})
	time.Sleep(time.Minute) // It must also last, as its collector moves the heap about.
	t.Log(r.Kubectl("logs", pod), "\n", r.Guest("sublet agent status"))
	checkout.surge()
	t.Log(r.awaitEvent(pod, "ReclaimedMemory", ""))
	r.expectNoFailure("jvm")
}

// TestAPull has a service want every core while a lent pod's image is being pulled. The runtime does that outside batch, so only
// the weight of its slice beside that of the kubelet's pods bounds it.
func TestAPull(t *testing.T) {
	r := Start(t, Options{CPUs: 4, Packaged: true})
	r.Apply(fmt.Sprintf(`{apiVersion: v1, kind: Pod, metadata: {name: busy, namespace: kube-public}, spec: {nodeName: %s, containers: [{name: main, image: %q,
	  command: [sh, -c, "nc -l -p 81; for i in 1 2 3 4; do while :; do :; done & done; wait"], resources: {requests: {cpu: 3900m}}}]}}`, Node, BusyBox))
	r.Guest("until pgrep -fx 'nc -l -p 81'; do sleep 1; done")
	r.Apply(fmt.Sprintf("{apiVersion: v1, kind: Pod, metadata: {name: pulls}, spec: {containers: [{name: main, image: %q}]}}", sparkImage(r)))
	share := func() (ofUsed, byWeight float64) {
		var pods, all, podsWeight, systemWeight float64
		_, err := fmt.Sscan(r.Guest(`cd /sys/fs/cgroup; used() { read -r _ pods <kubepods.slice/cpu.stat; read -r _ system <system.slice/cpu.stat; }
			used; a=$pods b=$system; sleep 5; used; echo $((pods - a)) $((pods - a + system - b)); cat {kubepods,system}.slice/cpu.weight`),
			&pods, &all, &podsWeight, &systemWeight)
		r.must(err)
		return pods / all, podsWeight / (podsWeight + systemWeight)
	}
	r.awaitEvent("pulls", "Pulling", "")
	r.Guest("kill $(pgrep -fx 'nc -l -p 81')")
	during, bound := share()
	if r.Kubectl("get", "events", "--field-selector=reason=Pulled", "-o", "name") != "" {
		t.Fatal("the pull was over too soon to be measured")
	}
	pulled := r.awaitEvent("pulls", "Pulled", "")
	after, _ := share()
	t.Logf("the service had %.0f%% of the CPU during the pull, and %.0f%% after it; its weight is worth %.0f%%. %s", 100*during, 100*after, 100*bound, pulled)
	if during < 0.9*bound {
		t.Error("the pull took more than its weight allows")
	}
}
