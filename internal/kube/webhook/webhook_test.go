package webhook

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/kube/podspec"
)

var hook = Webhook{RuntimeClasses: []string{"nvidia"}}

func parse(t *testing.T, text string) *corev1.Pod {
	t.Helper()
	pod := new(corev1.Pod)
	if err := yaml.UnmarshalStrict([]byte(text), pod); err != nil {
		t.Fatal(err)
	}
	return pod
}

// lend also checks that a second pass changes nothing.
func lend(t *testing.T, text string) (*corev1.Pod, *podspec.Lent) {
	t.Helper()
	pod := parse(t, text)
	if err := hook.Lend(pod); err != nil {
		t.Fatal(err)
	}
	again := pod.DeepCopy()
	if err := hook.Lend(again); err != nil || !equality.Semantic.DeepEqual(pod, again) {
		t.Fatalf("a second pass made %+v of %+v: %v", again, pod, err)
	}
	lent, err := podspec.BuildLent(pod)
	if err != nil {
		t.Fatal(err)
	}
	return pod, lent
}

func TestAPodIsAllocatedWhatItWouldHaveRequested(t *testing.T) {
	const one = "resources: {requests: {cpu: 1, memory: 1Gi}}"
	for spec, want := range map[string]grant.Resources{
		"containers: [{" + one + "}], runtimeClassName: nvidia":                                          {CPU: 1000, Memory: grant.GiB},
		"containers: [{resources: {requests: {cpu: 250m, memory: 1Gi}, limits: {cpu: 4, memory: 3Gi}}}]": {CPU: 250, Memory: 3 * grant.GiB},
		"containers: [{}, {}]": {CPU: 200, Memory: 512 * grant.MiB},
		"initContainers: [{resources: {requests: {memory: 5Gi}}}], containers: [{" + one + "}]":                                                             {CPU: 1000, Memory: 5 * grant.GiB},
		"initContainers: [{restartPolicy: Always, " + one + "}], containers: [{" + one + "}]":                                                               {CPU: 2000, Memory: 2 * grant.GiB},
		"resources: {requests: {cpu: 3, memory: 2Gi}, limits: {memory: 4Gi}}, initContainers: [{restartPolicy: Always, " + one + "}], containers: [{}, {}]": {CPU: 3000, Memory: 4 * grant.GiB},
		"resources: {requests: {cpu: 3}}, containers: [{}]":                                                                                                 {CPU: 3000, Memory: 256 * grant.MiB},
	} {
		pod, lent := lend(t, "spec: {"+spec+"}")
		if want.Memory += lentpod.Overhead; lent.Spec.Request != want {
			t.Errorf("with %s, it asks for %v, want %v", spec, lent.Spec.Request, want)
		}
		for path, c := range containers(&pod.Spec) {
			if c.Resources.Limits.Memory().IsZero() && (pod.Spec.Resources == nil || pod.Spec.Resources.Limits.Memory().IsZero()) {
				t.Errorf("with %s, %s has no limit on its memory", spec, path)
			}
		}
	}
}

func TestWhatCannotBeHonouredIsRefusedByName(t *testing.T) {
	const plain = "containers: [{}]"
	for field, text := range map[string]string{
		"spec.nodeName":            "spec: {nodeName: a, " + plain + "}",
		"spec.schedulerName":       "spec: {schedulerName: volcano, " + plain + "}",
		"spec.hostPID":             "spec: {hostPID: true, " + plain + "}",
		"spec.hostIPC":             "spec: {hostIPC: true, " + plain + "}",
		"spec.hostNetwork":         "spec: {hostNetwork: true, " + plain + "}",
		"spec.os.name":             "spec: {os: {name: windows}, " + plain + "}",
		"spec.runtimeClassName":    "spec: {runtimeClassName: gvisor, " + plain + "}",
		"spec.resourceClaims":      "spec: {resourceClaims: [{name: gpu}], " + plain + "}",
		"spec.overhead":            "spec: {overhead: {memory: 1Mi}, " + plain + "}",
		"spec.volumes[1].hostPath": "spec: {volumes: [{}, {hostPath: {path: /srv}}], " + plain + "}",
		"spec.volumes[0].name":     "spec: {volumes: [{name: sublet-latch, secret: {}}], " + plain + "}",

		"spec.initContainers[0].securityContext.privileged":      "spec: {initContainers: [{securityContext: {privileged: true}}], " + plain + "}",
		"spec.containers[0].securityContext.capabilities.add[1]": "spec: {containers: [{securityContext: {capabilities: {add: [CHOWN, cap_sys_admin]}}}]}",
		"spec.containers[0].securityContext.capabilities.add[0]": "spec: {containers: [{securityContext: {capabilities: {add: [DAC_READ_SEARCH]}}}]}",
		"spec.containers[0].securityContext.capabilities.add[2]": "spec: {containers: [{securityContext: {capabilities: {add: [NET_ADMIN, NET_RAW, SYS_TIME]}}}]}",
		"spec.containers[0].ports[0].hostPort":                   "spec: {containers: [{ports: [{hostPort: 80}]}]}",
		"spec.containers[0].resources.limits.hugepages-2Mi":      "spec: {containers: [{resources: {limits: {hugepages-2Mi: 2Mi}}}]}",
		"spec.resources.limits.hugepages-1Gi":                    "spec: {resources: {limits: {hugepages-1Gi: 1Gi}}, " + plain + "}",
		"spec.containers[0].resources.requests.memory":           "spec: {containers: [{resources: {requests: {memory: 2Gi}, limits: {memory: 1Gi}}}]}",
		"spec.containers[0].resources.requests.cpu":              "spec: {containers: [{resources: {requests: {cpu: -1}}}]}",
		"spec.containers[0].resources.limits.memory":             "spec: {containers: [{resources: {limits: {memory: 900Ei}}}]}",

		"metadata.annotations[sublet.example/priority]":           "{metadata: {annotations: {sublet.example/priority: high}}, spec: {" + plain + "}}",
		"metadata.annotations[required-plugins.noderesource.dev]": "{metadata: {annotations: {required-plugins.noderesource.dev: one}}, spec: {" + plain + "}}",
		"metadata.labels[sublet.example/group-size]":              "{metadata: {labels: {sublet.example/group: a}}, spec: {" + plain + "}}",
		"metadata.labels[sublet.example/group]":                   "{metadata: {labels: {sublet.example/group-size: '2'}}, spec: {" + plain + "}}",
	} {
		if err := hook.Lend(parse(t, text)); err == nil || !strings.HasPrefix(err.Error(), "Sublet can't honour "+field+" (") {
			t.Errorf("want a refusal of %s, and got %v", field, err)
		}
	}
}

func TestTheDownwardAPIStillGivesTheRequests(t *testing.T) {
	pod, _ := lend(t, `spec:
  volumes: [{projected: {sources: [{downwardAPI: {items: [{resourceFieldRef: {containerName: main, resource: requests.memory, divisor: 1Mi}}]}}]}}]
  containers:
    - {name: main, resources: {requests: {cpu: 1500m, memory: 1Gi}, limits: {memory: 2Gi}}, env: [{valueFrom: {resourceFieldRef: {resource: requests.cpu}}}]}
    - env: [{valueFrom: {resourceFieldRef: {containerName: main, resource: requests.cpu, divisor: 1m}}}, {valueFrom: {resourceFieldRef: {resource: limits.cpu}}}]`)
	own, others := pod.Spec.Containers[0].Env, pod.Spec.Containers[1].Env
	if own[0].Value != "2" || others[0].Value != "1500" || others[1].ValueFrom == nil {
		t.Errorf("the variables are %v and %v", own, others)
	}
	path := pod.Spec.Volumes[0].Projected.Sources[0].DownwardAPI.Items[0].FieldRef.FieldPath
	if value := pod.Annotations[strings.Split(path, "'")[1]]; value != "1024" {
		t.Errorf("the file reads %s, which is %q", path, value)
	}
}

func TestAPodKeepsItsPriorityAndItsOtherPluginsAndOutlastsARush(t *testing.T) {
	pod, lent := lend(t, `{metadata: {annotations: {required-plugins.noderesource.dev: "[other]"}}, spec: {priorityClassName: urgent, priority: 7,
  containers: [{livenessProbe: {periodSeconds: 5, failureThreshold: 3}, startupProbe: {failureThreshold: 999}, readinessProbe: {failureThreshold: 3}}]}}`)
	if plugins := pod.Annotations[requiredPlugins]; lent.Spec.Priority != 7 || *pod.Spec.Priority != lentpod.Priority || plugins != `["other","sublet"]` {
		t.Errorf("its priority is %d in Sublet and %d in Kubernetes, and it needs the plugins %s", lent.Spec.Priority, *pod.Spec.Priority, plugins)
	}
	c := pod.Spec.Containers[0]
	if got := [3]int32{c.LivenessProbe.FailureThreshold, c.StartupProbe.FailureThreshold, c.ReadinessProbe.FailureThreshold}; got != [3]int32{120, 999, 3} {
		t.Errorf("its probes may fail %v times", got)
	}
}

func TestAContainerThatALaterWebhookAddsIsLentToo(t *testing.T) {
	pod, before := lend(t, "spec: {containers: [{}]}")
	pod.Spec.Containers = append(pod.Spec.Containers, corev1.Container{Name: "mesh"})
	if _, err := podspec.BuildLent(pod); err == nil {
		t.Error("a pod would be admitted with a container that has no latch")
	}
	text, _ := yaml.Marshal(pod)
	if _, after := lend(t, string(text)); after.Spec.Request != before.Spec.Request.Add(defaultRequest) {
		t.Errorf("its request went from %v to %v", before.Spec.Request, after.Spec.Request)
	}
}

func TestThePatchLeavesAloneWhatANewerKubernetesHasAdded(t *testing.T) {
	post := func(body string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		hook.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
		return w
	}
	var review admissionv1.AdmissionReview
	reply := post(`{"request": {"uid": "1", "object": {"spec": {"future": 1, "containers": [{"name": "main", "future": 1, "resources": {}}]}}}}`)
	if err := json.Unmarshal(reply.Body.Bytes(), &review); err != nil || !review.Response.Allowed || review.Response.UID != "1" {
		t.Fatalf("%v: %s", err, reply.Body)
	}
	for _, whole := range []string{`"/spec"`, `"/spec/containers"`, `"/spec/containers/0"`, "future"} {
		if bytes.Contains(review.Response.Patch, []byte(whole)) {
			t.Errorf("the patch touches %s: %s", whole, review.Response.Patch)
		}
	}
	for _, bad := range []string{"", "{}", "[1]"} {
		if code := post(bad).Code; code != http.StatusBadRequest {
			t.Errorf("the body %q got %d", bad, code)
		}
	}
}

func TestTheNodeIsToldWhichExitsFinishAPod(t *testing.T) {
	const inits = "initContainers: [{name: i}, {name: sidecar, restartPolicy: Always}], "
	for spec, want := range map[string]string{
		"restartPolicy: Never, containers: [{name: a}, {name: b, restartPolicy: OnFailure}]":                           "i=init,a=once,b=retried",
		"restartPolicy: Never, containers: [{name: a, restartPolicy: Never, restartPolicyRules: [{action: Restart}]}]": "i=init,a=retried",
		"restartPolicy: OnFailure, containers: [{name: a}]":                                                            "a=retried",
		"restartPolicy: Never, containers: [{name: a}, {name: b, restartPolicy: Always}]":                              "",
		"restartPolicy: Always, containers: [{name: a}]":                                                               "",
	} {
		pod, _ := lend(t, "{metadata: {annotations: {"+lentpod.WorkAnnotation+": a=once}}, spec: {"+inits+spec+"}}")
		if got := pod.Annotations[lentpod.WorkAnnotation]; got != want {
			t.Errorf("with %s they are %q, want %q", spec, got, want)
		}
	}
}

func TestTheNodeIsToldWhichContainersMustNotRunAgainAfterASuccess(t *testing.T) {
	const containers = "initContainers: [{name: init}], containers: [{name: a}, {name: b, restartPolicy: OnFailure}, {name: c, restartPolicy: Always}]"
	for policy, want := range map[string]string{"OnFailure": "a,b", "Always": "b", "Never": "a,b"} {
		pod, _ := lend(t, "spec: {restartPolicy: "+policy+", "+containers+"}")
		if got := pod.Annotations[lentpod.UntilSuccessAnnotation]; got != want {
			t.Errorf("under %s they are %q, want %q", policy, got, want)
		}
	}
}
