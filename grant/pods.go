package grant

// PodsLabel is the label in which an agent says that it admits pods for its kubelet to run: beside other containers, or alone.
const (
	PodsLabel = "sublet.example/pods"
	PodsToo   = "too"
	PodsOnly  = "only"
)
