package host

import "errors"

// ErrOverloaded is wrapped by Start when the node has room, but has begun as many starts as it may for now.
var ErrOverloaded = errors.New("the node is starting all that it may at once")
