// Package kubeapi is the little of Kubernetes' API that Sublet calls.
//
// It builds its own typed clients. Each of client-go's links in every API group, which every node would pay for,
// with or without Kubernetes.
package kubeapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	authenticationv1 "k8s.io/api/authentication/v1"
	authorizationv1 "k8s.io/api/authorization/v1"
	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/client-go/gentype"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	"k8s.io/klog/v2"
)

// CallTimeout bounds every call but a list and a watch.
const CallTimeout = 10 * time.Second

// Client is safe for concurrent use. It sets no rate of its own: callers bound their calls in flight, and the
// server's priority and fairness does the rest.
type Client struct {
	Config *rest.Config

	core, coordination, authentication, authorization, networking *rest.RESTClient
	parameters                                                    runtime.ParameterCodec
}

// LogTo sends client-go's own messages, such as a failed watch, to log. It is for a program's start.
func LogTo(log *slog.Logger) { klog.SetSlogLogger(log) }

// New returns the client that a kubeconfig file describes or, given no file, the one of the pod that it runs in.
func New(kubeconfig string) (*Client, error) {
	config, err := rest.InClusterConfig()
	if kubeconfig != "" {
		config, err = clientcmd.BuildConfigFromFlags("", kubeconfig)
	}
	if err != nil {
		return nil, err
	}
	scheme := runtime.NewScheme()
	if err := errors.Join(corev1.AddToScheme(scheme), coordinationv1.AddToScheme(scheme), authorizationv1.AddToScheme(scheme),
		networkingv1.AddToScheme(scheme), authenticationv1.AddToScheme(scheme)); err != nil {
		return nil, err
	}
	config.UserAgent, config.QPS, config.ContentType = "sublet", -1, runtime.ContentTypeProtobuf
	config.NegotiatedSerializer = serializer.NewCodecFactory(scheme).WithoutConversion()
	h, err := rest.HTTPClientFor(config)
	if err != nil {
		return nil, err
	}
	group := func(path string, version schema.GroupVersion) *rest.RESTClient {
		c := *config
		c.APIPath, c.GroupVersion = path, &version
		client, failed := rest.RESTClientForConfigAndClient(&c, h)
		err = errors.Join(err, failed)
		return client
	}
	c := &Client{
		Config: config, parameters: runtime.NewParameterCodec(scheme), core: group("/api", corev1.SchemeGroupVersion),
		coordination:   group("/apis", coordinationv1.SchemeGroupVersion),
		authentication: group("/apis", authenticationv1.SchemeGroupVersion),
		authorization:  group("/apis", authorizationv1.SchemeGroupVersion),
		networking:     group("/apis", networkingv1.SchemeGroupVersion),
	}
	return c, err
}

type object[T any] interface {
	*T
	runtime.Object
	metav1.Object
}

func typed[T any, P object[T]](c *Client, group *rest.RESTClient, resource, namespace string) *gentype.Client[P] {
	return gentype.NewClient(resource, group, c.parameters, namespace, func() P { return new(T) })
}

// Pods returns the pods of a namespace, or of all if it is empty.
func (c *Client) Pods(namespace string) *gentype.ClientWithList[*corev1.Pod, *corev1.PodList] {
	return gentype.NewClientWithList("pods", c.core, c.parameters, namespace,
		func() *corev1.Pod { return new(corev1.Pod) }, func() *corev1.PodList { return new(corev1.PodList) })
}

// Nodes returns the cluster's Nodes.
func (c *Client) Nodes() *gentype.ClientWithList[*corev1.Node, *corev1.NodeList] {
	return gentype.NewClientWithList("nodes", c.core, c.parameters, "",
		func() *corev1.Node { return new(corev1.Node) }, func() *corev1.NodeList { return new(corev1.NodeList) })
}

// Events returns the events of a namespace, or of all if it is empty.
func (c *Client) Events(namespace string) *gentype.ClientWithList[*corev1.Event, *corev1.EventList] {
	return gentype.NewClientWithList("events", c.core, c.parameters, namespace,
		func() *corev1.Event { return new(corev1.Event) }, func() *corev1.EventList { return new(corev1.EventList) })
}

// Secrets returns the Secrets of a namespace.
func (c *Client) Secrets(namespace string) *gentype.Client[*corev1.Secret] {
	return typed[corev1.Secret](c, c.core, "secrets", namespace)
}

// ConfigMaps returns the ConfigMaps of a namespace.
func (c *Client) ConfigMaps(namespace string) *gentype.Client[*corev1.ConfigMap] {
	return typed[corev1.ConfigMap](c, c.core, "configmaps", namespace)
}

// Services returns the Services of a namespace.
func (c *Client) Services(namespace string) *gentype.ClientWithList[*corev1.Service, *corev1.ServiceList] {
	return gentype.NewClientWithList("services", c.core, c.parameters, namespace,
		func() *corev1.Service { return new(corev1.Service) }, func() *corev1.ServiceList { return new(corev1.ServiceList) })
}

// NetworkPolicies returns the NetworkPolicies of a namespace.
func (c *Client) NetworkPolicies(namespace string) *gentype.ClientWithList[*networkingv1.NetworkPolicy, *networkingv1.NetworkPolicyList] {
	return gentype.NewClientWithList("networkpolicies", c.networking, c.parameters, namespace,
		func() *networkingv1.NetworkPolicy { return new(networkingv1.NetworkPolicy) },
		func() *networkingv1.NetworkPolicyList { return new(networkingv1.NetworkPolicyList) })
}

// NodeLeases returns the Leases through which Nodes say that they are alive.
func (c *Client) NodeLeases() *gentype.Client[*coordinationv1.Lease] {
	return typed[coordinationv1.Lease](c, c.coordination, "leases", corev1.NamespaceNodeLease)
}

// Bind assigns a pod to a Node, and annotates it in the same write.
func (c *Client) Bind(ctx context.Context, pod *corev1.Pod, node string, annotations map[string]string) error {
	return c.core.Post().Namespace(pod.Namespace).Resource("pods").Name(pod.Name).SubResource("binding").Body(&corev1.Binding{
		ObjectMeta: metav1.ObjectMeta{Name: pod.Name, UID: pod.UID, Annotations: annotations},
		Target:     corev1.ObjectReference{Kind: "Node", Name: node},
	}).Do(ctx).Error()
}

// Token returns a token of a pod's service account, which is void once the pod is deleted.
func (c *Client) Token(ctx context.Context, pod *corev1.Pod, seconds *int64) (string, error) {
	var reply authenticationv1.TokenRequest
	err := c.core.Post().Namespace(pod.Namespace).Resource("serviceaccounts").Name(pod.Spec.ServiceAccountName).SubResource("token").Body(&authenticationv1.TokenRequest{
		Spec: authenticationv1.TokenRequestSpec{
			ExpirationSeconds: seconds, BoundObjectRef: &authenticationv1.BoundObjectReference{APIVersion: "v1", Kind: "Pod", Name: pod.Name, UID: pod.UID},
		},
	}).Do(ctx).Into(&reply)
	return reply.Status.Token, err
}

// Allows asks the cluster's authorizer a question.
func (c *Client) Allows(ctx context.Context, question authorizationv1.SubjectAccessReviewSpec) (bool, error) {
	reviews := typed[authorizationv1.SubjectAccessReview](c, c.authorization, "subjectaccessreviews", "")
	review, err := reviews.Create(ctx, &authorizationv1.SubjectAccessReview{Spec: question}, metav1.CreateOptions{})
	if err != nil {
		return false, fmt.Errorf("review the access of %s: %w", question.User, err)
	}
	return review.Status.Allowed, nil
}

// ErrBadToken means that the API server does not vouch for a token.
var ErrBadToken = errors.New("the API server does not accept the token")

// ReviewToken returns whose a token is, if it was made for an audience.
func (c *Client) ReviewToken(ctx context.Context, token, audience string) (none authenticationv1.UserInfo, _ error) {
	review := &authenticationv1.TokenReview{Spec: authenticationv1.TokenReviewSpec{Token: token, Audiences: []string{audience}}}
	review, err := typed[authenticationv1.TokenReview](c, c.authentication, "tokenreviews", "").Create(ctx, review, metav1.CreateOptions{})
	switch {
	case err != nil:
		return none, fmt.Errorf("review a token: %w", err)
	case !review.Status.Authenticated || !slices.Contains(review.Status.Audiences, audience):
		return none, fmt.Errorf("%w for the audience %s: %s", ErrBadToken, audience, review.Status.Error)
	}
	return review.Status.User, nil
}

// DeleteMutatingWebhooks deletes a MutatingWebhookConfiguration, if it is there.
func (c *Client) DeleteMutatingWebhooks(ctx context.Context, name string) error {
	err := c.core.Delete().AbsPath("/apis/admissionregistration.k8s.io/v1/mutatingwebhookconfigurations", name).Do(ctx).Error()
	if apierrors.IsNotFound(err) {
		return nil
	}
	return err
}

// ReadJob decodes a Job's JSON into the caller's type, so that an agent need not link that. With no name, it decodes the list of all.
func (c *Client) ReadJob(ctx context.Context, namespace, name string, into any) error {
	text, err := c.core.Get().AbsPath("/apis/batch/v1/namespaces", namespace, "jobs", name).SetHeader("Accept", runtime.ContentTypeJSON).DoRaw(ctx)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}
