// Package webhook turns a pod that asks for lent capacity into a lent pod, as the API server admits it. It needs nothing of a
// pool and calls nobody, so every adapter serves it, whether it leads or not.
package webhook

import (
	"encoding/json"
	"fmt"
	"net/http"

	"gomodules.xyz/jsonpatch/v2"
	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// maxReview holds a pod and its old version, each at the API server's own bound of 3 MiB.
const maxReview = 7 << 20

// Webhook answers the API server's reviews of pods, and of their ephemeral containers.
type Webhook struct {
	// RuntimeClasses are those that a lent pod may name. One that runs pods in a virtual machine or under its own kernel would
	// ignore the latch, and keep their memory outside batch's cgroup.
	RuntimeClasses []string
}

func (h Webhook) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	mutation(h.admit).ServeHTTP(w, r)
}

func (h Webhook) admit(request *admissionv1.AdmissionRequest, pod *corev1.Pod) error {
	if request.SubResource == "ephemeralcontainers" {
		return latchEphemeral(pod)
	}
	return h.Lend(pod)
}

// mutation changes the pod of a review, or refuses it.
type mutation func(*admissionv1.AdmissionRequest, *corev1.Pod) error

func (change mutation) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var review admissionv1.AdmissionReview
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxReview)).Decode(&review); err != nil || review.Request == nil {
		http.Error(w, fmt.Sprintf("the body is not an AdmissionReview with a request: %v", err), http.StatusBadRequest)
		return
	}
	response := &admissionv1.AdmissionResponse{UID: review.Request.UID}
	if patch, err := change.review(review.Request); err != nil {
		response.Result = &metav1.Status{Code: http.StatusForbidden, Reason: metav1.StatusReasonForbidden, Message: err.Error()}
	} else {
		response.Allowed, response.Patch, response.PatchType = true, patch, new(admissionv1.PatchTypeJSONPatch)
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(admissionv1.AdmissionReview{TypeMeta: review.TypeMeta, Response: response}) // The API server then refuses the pod.
}

// review returns a JSON patch. Both of its sides are encoded here, so it leaves alone the fields of a newer Kubernetes.
func (change mutation) review(request *admissionv1.AdmissionRequest) ([]byte, error) {
	var pod corev1.Pod
	if err := json.Unmarshal(request.Object.Raw, &pod); err != nil {
		return nil, err
	}
	before, err := json.Marshal(&pod)
	if err != nil {
		return nil, err
	}
	if err := change(request, &pod); err != nil {
		return nil, err
	}
	after, err := json.Marshal(&pod)
	if err != nil {
		return nil, err
	}
	patch, err := jsonpatch.CreatePatch(before, after)
	if err != nil {
		return nil, err
	}
	return json.Marshal(patch)
}
