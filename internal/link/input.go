package link

import "sublet.example/sublet/container"

// InputChunk adds to a container's streamed standard input. It passes between the shells; no core sees it.
// Its fields, and those of its answer, are as in the API's WriteInput.
type InputChunk struct {
	Tag    uint64 // Echoed by the InputAck.
	ID     container.ID
	Offset int64
	Data   []byte // At most container.MaxInputChunk. Secret.
	End    bool
}

// InputAck answers an InputChunk.
type InputAck struct {
	Tag        uint64
	NextOffset int64
	Full       bool
	Closed     bool
	Error      string
	Refused    bool // The Error will not pass.
}
