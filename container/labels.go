package container

// A container whose label LogLabel is LogTail writes a log, not a result. Its node keeps only the latest of that, however
// long it runs. Of any other, the node keeps all, and ends it as OverDisk if that is too much.
const (
	LogLabel = "log"
	LogTail  = "tail"
)

// ownLabels begins the name of each label that an agent acts on.
const ownLabels = "sublet.example/"

// A container whose label PullLabel is PullIfNotPresent takes the node's own build of the tag latest, if it can't have the newest.
const (
	PullLabel        = ownLabels + "pull"
	PullIfNotPresent = "if-not-present"
)

// CPULimitLabel is the most CPU that a container may use on average, as a number of millicores.
const CPULimitLabel = ownLabels + "cpu-limit"

// A container whose label NetworkLabel is NetworkHost must share its node's network. A node that does not offer that refuses it as NotAllowed.
const (
	NetworkLabel = ownLabels + "network"
	NetworkHost  = "host"
)

// ClusterDNSLabel is a Kubernetes namespace. A container with an image then resolves names as a pod of that namespace would under its node's kubelet.
const ClusterDNSLabel = ownLabels + "cluster-dns"

// A container whose label MessageLabel is MessagePath has a file there. If it ends by its own doing, the last MaxMessage bytes that
// it wrote are its output of that name, its end has LeftMessage, and the detail finishes with MessageLeft. The text itself is kept out of the ledger.
const (
	MessageLabel = ownLabels + "message"
	MessagePath  = "/dev/termination-log"
	MessageLeft  = "[it left a message]"
	MaxMessage   = 4096
)

// A container whose label LeftoversLabel is LeftoversKilled ends with its command, as a pod does. What that leaves behind has half a second, and the exit stands.
const (
	LeftoversLabel  = ownLabels + "leftovers"
	LeftoversKilled = "killed"
)

// SecretFilesLabel is how many of a spec's last files are secrets. No checkpoint keeps those. Its start fails if one would take the place of a file in an input folder.
const SecretFilesLabel = ownLabels + "secret-files"

// A container whose label StdinLabel is StdinPipe reads its spec's Stdin from a pipe, and any other from a file. Each opening of
// /dev/stdin starts a file anew, and only a file can be sought.
const (
	StdinLabel = ownLabels + "stdin"
	StdinPipe  = "pipe"
)
