package container

// Disallowed is the part of a spec for which a node refused it as [NotAllowed]. Zero means that the node did not say.
// It is an error, so that a node's checks can wrap it.
type Disallowed uint8 //nolint:errname // It is first of all a value of the API.

// The parts. Their numbers are stored and sent.
//
//nolint:errname // As their type.
const (
	ItsImage Disallowed = iota + 1
	ItsUser
	ItsMount
	ItsNetwork
	ItsPort
	ItsBareCommand
)

var disallowedNames = [...]string{"image, user or mount", "image", "user", "mount", "network", "port", "command with no image"}

func (d Disallowed) Error() string { return name(disallowedNames[:], uint8(d)) }
