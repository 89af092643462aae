//go:build linux

package network

import "testing"

// growingEnd is a socket whose buffer the kernel enlarges, until it is fixed.
type growingEnd struct {
	bytes int
	fixed bool
}

func (e *growingEnd) receiveBuffer() int { return e.bytes }
func (e *growingEnd) holds() int         { return e.bytes }
func (e *growingEnd) resize(bytes int)   { e.bytes, e.fixed = bytes, true }

// stallAll returns the buffers of as many busy connections as a container may have, and what they can hold.
func stallAll(own *allowance) (all []*buffers, held int) {
	for range maxFlows {
		outer, inner := &growingEnd{bytes: window / 2}, &growingEnd{bytes: window / 2}
		b := newBuffers(own, outer, inner)
		for range 6 {
			if !outer.fixed {
				outer.bytes *= 2
			}
			b.passed(window)
		}
		all, held = append(all, b), held+outer.bytes+inner.bytes
	}
	return all, held
}

func TestAContainersBuffersStayWithinItsAllowanceWhichComesBack(t *testing.T) {
	var own allowance
	all, held := stallAll(&own)
	if held > bufferAllowance+2*maxFlows*smallWindow || all[0].sizing != tuned {
		t.Errorf("they can hold %d MiB, and the first has the sizing %d", held>>20, all[0].sizing)
	}
	last := all[len(all)-1]
	for _, b := range all[:len(all)-1] {
		b.release()
	}
	if last.passed(window) {
		t.Error("a busy connection's buffers stay small when it is alone")
	}
	last.release()
	if left := own.taken.Load(); left != 0 {
		t.Errorf("%d bytes stay taken", left)
	}
}
