package adapter

import (
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubeapi"
)

func pendingPod() *corev1.Pod {
	return &corev1.Pod{Spec: corev1.PodSpec{Containers: []corev1.Container{{Name: "main"}}}, Status: corev1.PodStatus{Phase: corev1.PodPending}}
}

func TestEveryEndIsShownWithItsReason(t *testing.T) {
	for reason := container.Exited; reason.String() != "unknown"; reason++ {
		// A container that is told to stop may well exit with 0.
		f := fate{stage: ended, container: "pod.a.1.1", node: "n", end: container.End{Reason: reason, Detail: "the readings"}}
		status, news := statusOf(pendingPod(), f, "default", metav1.Now())
		state := status.ContainerStatuses[0].State.Terminated
		disrupted := slices.ContainsFunc(status.Conditions, func(c corev1.PodCondition) bool { return c.Type == corev1.DisruptionTarget })
		switch exited := reason == container.Exited; {
		case kubeapi.ReasonOf(reason) == kubeapi.ReasonOf(0):
			t.Errorf("%v has no name", reason)
		case (status.Phase == corev1.PodSucceeded) != exited, (state.ExitCode == 0) != exited:
			t.Errorf("%v shows as %s, with the code %d", reason, status.Phase, state.ExitCode)
		case disrupted != (reason.Disrupted() || reason == container.Stopped):
			t.Errorf("%v: DisruptionTarget is %v", reason, disrupted)
		case !exited && (news.reason != kubeapi.ReasonOf(reason) || !strings.Contains(news.message, "the readings")):
			t.Errorf("%v has the event %+v", reason, news)
		}
	}
}

func TestAStatusIsWrittenOnce(t *testing.T) {
	for _, f := range []fate{{stage: queued, overdue: true}, {stage: running, container: "pod.a.1.1", node: "n"}} {
		pod := pendingPod()
		first, _ := statusOf(pod, f, "default", metav1.Now())
		pod.Status = *first
		if again, _ := statusOf(pod, f, "default", metav1.NewTime(time.Now().Add(time.Hour))); !equality.Semantic.DeepEqual(first, again) {
			t.Errorf("%+v gave %v, and then %v", f, first, again)
		}
	}
}

func TestAStoredCursorOpens(t *testing.T) {
	for text, want := range map[string]grant.Cursor{"v1 f00dfeedf00dfeed 42": {Cluster: 0xf00dfeedf00dfeed, Seq: 42}, "v2 1 42": {}, "v1 1": {}, "": {}} {
		if got := parseCursor(text); got != want {
			t.Errorf("%q gave %v", text, got)
		}
	}
}

func FuzzTailIsTheSameInAnyPieces(f *testing.F) {
	f.Add("a\nb\n\nc", uint8(2), uint8(1))
	f.Add("a\nb\n", uint8(0), uint8(3))
	f.Add("\n\na\nb\n", uint8(1), uint8(1))
	f.Fuzz(func(t *testing.T, text string, lines, piece uint8) {
		all := slices.Collect(strings.Lines(text))
		last := &tail{lines: int64(lines)}
		for b := range slices.Chunk([]byte(text), int(piece)+1) {
			_, _ = last.Write(b)
		}
		if want := strings.Join(all[max(0, len(all)-int(lines)):], ""); string(last.text) != want {
			t.Errorf("got %q, want %q", last.text, want)
		}
	})
}

func TestALogOptionThatWouldBeIgnoredIsRefused(t *testing.T) {
	for query, ok := range map[string]bool{
		"follow=true&tailLines=3&limitBytes=9&stream=All": true, "sinceSeconds=5": false, "previous=true": false, "stream=Stderr": false, "tailLines=x": false,
	} {
		values, _ := url.ParseQuery(query)
		if _, err := parseLogQuery(values); (err == nil) != ok {
			t.Errorf("%s: %v", query, err)
		}
	}
}

func TestAnEndThatIsShownLateHasItsOwnTimes(t *testing.T) {
	ran := container.Usage{Started: 1_700_000_000_000, Ended: 1_700_000_003_000}
	shownRunning := pendingPod()
	status, _ := statusOf(shownRunning, fate{stage: running}, "default", metav1.Now())
	shownRunning.Status = *status
	for _, pod := range []*corev1.Pod{pendingPod(), shownRunning} {
		s, _ := statusOf(pod, fate{stage: ended, end: container.End{Reason: container.Exited, Usage: ran}}, "default", metav1.Now())
		end := s.ContainerStatuses[0].State.Terminated
		if end.StartedAt.Unix() != 1_700_000_000 || end.FinishedAt.Unix() != 1_700_000_003 || end.StartedAt.Before(s.StartTime) {
			t.Errorf("the pod started at %v, and its container ran from %v to %v", s.StartTime, end.StartedAt, end.FinishedAt)
		}
	}
}
