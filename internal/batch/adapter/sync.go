package adapter

import (
	"context"
	"errors"
	"fmt"
	"slices"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/podspec"
	"sublet.example/sublet/mono"
)

// errShown is the error of a pod that waits for its user, and whose status says so.
var errShown = errors.New("the pod is waiting")

// sync makes at most one change to a pod. The watch then shows the change, and brings the pod here again.
func (t *term) sync(id uid) error {
	var o *object
	var f fate
	var known bool
	t.locked(func(now mono.Time) {
		if o = t.objects[id]; o != nil && now < o.spentUntil {
			t.queue.AddAfter(id, o.spentUntil.Sub(now))
			o = nil
		}
		if o != nil && o.builtFrom != nil && !equality.Semantic.DeepEqual(o.builtFrom, o.Spec.Containers) {
			t.core.respecified(id)
		}
		f, known = t.core.fateOf(id)
	})
	ctx, cancel := context.WithTimeout(t.ctx, kubeapi.CallTimeout)
	defer cancel()
	switch {
	case o == nil:
		return nil
	case isLent(o.Pod):
		return t.syncLent(ctx, o)
	case kubeapi.Finished(o.Pod):
		return t.wrote(o, t.confirmDeletion(ctx, o.Pod))
	case !known:
		return nil
	case len(o.Spec.SchedulingGates) > 0 && !f.stage.final():
		t.countTry(id, nil)
		return nil
	case f.stage.live() && o.Spec.NodeName == "": // A restore of etcd has undone its binding.
		return t.wrote(o, t.api.Bind(ctx, o.Pod, t.name, nil))
	case f.stage == unprepared:
		t.node.begin()
		err := t.prepare(ctx, o)
		if errors.Is(err, errShown) {
			t.locked(func(now mono.Time) { t.core.endTurn(now, t.core.pods[id]) })
		}
		t.countTry(id, err)
		return err
	case f.stage == lost:
		if err := t.stillLeads(ctx); err != nil {
			return err
		}
	case f.stage == ended:
		var err error
		lastTry := t.queue.NumRequeues(id) >= messageTries
		if f.forbidden, err = t.whyForbidden(ctx, o.Pod, f); err != nil && !lastTry {
			return err
		}
		if f.end.Detail, err = withMessage(ctx, t.logs.brokers, f.container, f.end, lastTry); err != nil {
			return err
		}
	}
	status, news := statusOf(o.Pod, f, t.options.Client.Pool, metav1.Now())
	return t.show(ctx, o, status, news)
}

// wrote takes the outcome of a write. A conflict is as good as a success: either way the watch has news.
func (t *term) wrote(o *object, err error) error {
	if err != nil && !apierrors.IsConflict(err) && !apierrors.IsNotFound(err) {
		return err
	}
	t.locked(func(now mono.Time) { o.spentUntil = now.Add(spentFor) })
	t.queue.AddAfter(uid(o.UID), spentFor)
	return nil
}

// prepare binds a pod, and when it is next here gives its spec to the core.
func (t *term) prepare(ctx context.Context, o *object) error {
	id := uid(o.UID)
	var spec *container.Spec
	err := podspec.Check(o.Pod)
	switch {
	case err != nil && replacedWithoutEnd(o.Pod):
		return t.wait(ctx, o, unsupportedReason, err.Error())
	case err != nil:
	case o.Spec.NodeName == "":
		if taint, barred := t.node.bars(o.Pod); barred { // Once it is bound, one of NoExecute would have it deleted.
			return t.waitBehind(ctx, o, taint)
		}
		if err = t.api.Bind(ctx, o.Pod, t.name, nil); !apierrors.IsForbidden(err) {
			return t.wrote(o, err)
		}
		return t.wait(ctx, o, "NamespaceNotAllowed", fmt.Sprintf(
			"Sublet may not run the pods of namespace %s, which needs a RoleBinding to the ClusterRole sublet-kube-jobs: %v", o.Namespace, err))
	case !slices.ContainsFunc(o.Status.Conditions, scheduled): // It would get around the namespace's RoleBinding.
		err = errNodeName
	default:
		if err := t.node.look(ctx); err != nil {
			return err
		}
		if taint, barred := t.node.bars(o.Pod); barred {
			return t.waitBehind(ctx, o, taint)
		}
		spec, err = t.build(ctx, o.Pod)
	}
	if _, never := errors.AsType[*podspec.UnsupportedError](err); never {
		t.locked(func(now mono.Time) { t.core.reject(now, id, err.Error()) })
	} else if err != nil {
		return t.wait(ctx, o, "CreateContainerConfigError", err.Error())
	} else {
		t.locked(func(now mono.Time) {
			if newest := t.objects[id]; newest != nil {
				newest.builtFrom = o.Spec.Containers
			}
			t.core.prepared(now, id, spec, podspec.OnlyArch(o.Pod))
		})
	}
	return nil
}

func (t *term) build(ctx context.Context, pod *corev1.Pod) (*container.Spec, error) {
	policies, err := t.policiesOf(ctx, pod.Namespace)
	if err != nil {
		return nil, err
	}
	if err := podspec.CheckEgress(pod, policies.Items); err != nil {
		return nil, err
	}
	cluster, err := t.clusterFor(ctx, pod)
	if err != nil {
		return nil, err
	}
	return podspec.Build(pod, func(ref podspec.Ref) (podspec.Object, error) { return t.read(ctx, pod.Namespace, ref) }, cluster)
}

// replacedWithoutEnd reports whether a pod's controller, as a ReplicaSet does, would replace it at once and for ever if it failed.
func replacedWithoutEnd(pod *corev1.Pod) bool {
	return pod.Spec.RestartPolicy == corev1.RestartPolicyAlways && metav1.GetControllerOfNoCopy(pod) != nil
}

// confirmDeletion is a kubelet's word that nothing of a pod runs.
func (t *term) confirmDeletion(ctx context.Context, pod *corev1.Pod) error {
	return t.api.Pods(pod.Namespace).Delete(ctx, pod.Name, metav1.DeleteOptions{
		GracePeriodSeconds: new(int64(0)), Preconditions: &metav1.Preconditions{UID: &pod.UID},
	})
}

func scheduled(c corev1.PodCondition) bool {
	return c.Type == corev1.PodScheduled && c.Status == corev1.ConditionTrue
}

// wait says why a pod can't be prepared yet, and has it tried again.
func (t *term) wait(ctx context.Context, o *object, reason, message string) error {
	status, news := waitingStatus(o.Pod, reason, message)
	if err := t.show(ctx, o, status, news); err != nil {
		return err
	}
	return errShown
}

// show writes a status if it is new, and then its event. The write names the version that it was made from, so a
// deposed adapter can't bring a finished pod back to life.
func (t *term) show(ctx context.Context, o *object, status *corev1.PodStatus, news event) error {
	if equality.Semantic.DeepEqual(status, &o.Status) {
		return nil
	}
	pod := *o.Pod
	pod.Status = *status
	_, err := t.api.Pods(pod.Namespace).UpdateStatus(ctx, &pod, metav1.UpdateOptions{})
	if err == nil && news.reason != "" && t.events[news.kind].Allow() {
		told := kubeapi.NewEvent(&pod.ObjectMeta, t.name, news.kind, news.reason, news.message)
		if _, err := t.api.Events(pod.Namespace).Create(ctx, told, metav1.CreateOptions{}); err != nil {
			t.options.Logger.Debug("an event was dropped", "pod", pod.Name, "error", err)
		}
	}
	return t.wrote(o, err)
}

// read fetches a Secret or a ConfigMap afresh, as a pod must see what was there before it was made.
func (t *term) read(ctx context.Context, namespace string, ref podspec.Ref) (podspec.Object, error) {
	var meta *metav1.ObjectMeta
	var data podspec.Object
	var err error
	if ref.Secret {
		meta, data, err = t.readSecret(ctx, namespace, ref.Name)
	} else {
		meta, data, err = t.readConfigMap(ctx, namespace, ref.Name)
	}
	if apierrors.IsNotFound(err) {
		return data, podspec.ErrMissing
	} else if err != nil {
		return data, err
	}
	version := string(meta.UID) + "/" + meta.ResourceVersion
	if same, ok := t.shared.Get(version); ok {
		return same.(podspec.Object), nil
	}
	t.shared.Add(version, data)
	return data, nil
}

func (t *term) readSecret(ctx context.Context, namespace, name string) (*metav1.ObjectMeta, podspec.Object, error) {
	s, err := t.api.Secrets(namespace).Get(ctx, name, metav1.GetOptions{})
	if err != nil {
		return nil, podspec.Object{}, err
	}
	return &s.ObjectMeta, podspec.Object{Data: s.Data}, nil
}

func (t *term) readConfigMap(ctx context.Context, namespace, name string) (*metav1.ObjectMeta, podspec.Object, error) {
	m, err := t.api.ConfigMaps(namespace).Get(ctx, name, metav1.GetOptions{})
	if err != nil {
		return nil, podspec.Object{}, err
	}
	data := podspec.Data{}
	for key, text := range m.Data {
		data[key] = []byte(text)
	}
	return &m.ObjectMeta, podspec.Object{Data: data, Binary: m.BinaryData}, nil
}
