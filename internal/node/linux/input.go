//go:build linux

package linux

import "sublet.example/sublet/internal/link"

// WriteInput adds to a container's streamed standard input. Any goroutine may call it, but only one for each container.
func (h *Host) WriteInput(chunk *link.InputChunk) link.InputAck { return h.driver.WriteInput(chunk) }
