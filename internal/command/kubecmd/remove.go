package kubecmd

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/adapter"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/mono"
)

const (
	// stragglers is how long an API server may still call a webhook that was deleted.
	stragglers = 3 * time.Second
	deleters   = 32
)

type kubeRemoveCmd struct {
	apiServer

	Wait time.Duration `env:"-" default:"3m" help:"How long the pods have to go. Their nodes kill the rest once the adapters are gone (default: ${default})."`
}

func (c *kubeRemoveCmd) Run(ctx context.Context, log *slog.Logger) error {
	api, err := c.connect()
	if err != nil {
		return badInput(err)
	}
	// The webhook goes first. Otherwise each replacement would wait for ever behind a gate.
	if err := api.DeleteMutatingWebhooks(ctx, "sublet"); err != nil {
		return err
	}
	for began := time.Now(); mono.Sleep(ctx, stragglers) == nil; {
		left, err := deleteLentPods(ctx, api)
		if err != nil {
			return err
		}
		if log.Info("deleting lent pods", "left", left); left == 0 || time.Since(began) > c.Wait {
			return nil
		}
	}
	return ctx.Err()
}

func deleteLentPods(ctx context.Context, api *kubeapi.Client) (unfinished int, _ error) {
	pods, err := api.Pods("").List(ctx, metav1.ListOptions{FieldSelector: adapter.LentPods.Fields, LabelSelector: adapter.LentPods.Labels})
	if err != nil {
		return 0, err
	}
	var deleting errgroup.Group
	deleting.SetLimit(deleters)
	for i := range pods.Items {
		pod := &pods.Items[i]
		if kubeapi.Finished(pod) {
			continue
		}
		if unfinished++; pod.DeletionTimestamp == nil {
			deleting.Go(func() error {
				return api.Disrupt(ctx, pod.Namespace, pod.Name, pod.UID, container.End{Reason: container.Drained, Detail: "Sublet is being uninstalled"})
			})
		}
	}
	return unfinished, deleting.Wait()
}
