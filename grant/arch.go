package grant

// Arch is a node's CPU architecture.
type Arch uint8

// The architectures for which Sublet is built.
const (
	UnknownArch Arch = iota
	AMD64
	ARM64
)

// ArchLabel is the label in which an agent names its architecture, as Go and Kubernetes spell it.
const ArchLabel = "kubernetes.io/arch"

// ArchOf returns the architecture that a node's labels name.
func ArchOf(labels map[string]string) Arch {
	switch labels[ArchLabel] {
	case "amd64":
		return AMD64
	case "arm64":
		return ARM64
	}
	return UnknownArch
}
