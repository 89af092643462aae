package link

import "sync"

// bufferSize holds a frame with the largest [LogChunk].
const bufferSize = MaxLogChunk + 4<<10

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// NewBuffer returns so many bytes, with any content. Those of about a large chunk's size come from a pool, since allocating and
// collecting them costs more than encrypting them.
func NewBuffer(size int) []byte {
	if size <= 2*UsualLogChunk || size > bufferSize {
		return make([]byte, size)
	}
	return buffers.Get().(*[bufferSize]byte)[:size]
}

// FreeBuffer may be given the result of NewBuffer once nothing refers to it.
func FreeBuffer(b []byte) {
	if cap(b) == bufferSize {
		buffers.Put((*[bufferSize]byte)(b[:bufferSize]))
	}
}
