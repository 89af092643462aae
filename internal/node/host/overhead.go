package host

import "sublet.example/sublet/grant"

// Overhead is what the kernel must undo when a container ends, besides freeing each of its pages once.
type Overhead struct {
	Processes, Threads int32
	// Mapped is the memory that must be unmapped from a process without being freed: files, and what other processes map too.
	// It can be hundreds of times the container's memory.
	Mapped grant.Bytes
	// Files is the part of Mapped that is files or shared memory, and not a forked heap.
	Files grant.Bytes
	// Objects is the kernel's memory for its open files, sockets, pipes and mappings. An open file with no name counts four times,
	// since to close it is to delete it. Watches of epoll and inotify count as the amount that takes as long to free.
	Objects grant.Bytes
	// Spread is how many times as much all of its processes map, as the one that maps most.
	Spread float64
}

// Scale returns what is left of o when only the given part of it is.
func (o Overhead) Scale(part float64) Overhead {
	o.Processes, o.Threads = int32(part*float64(o.Processes)), int32(part*float64(o.Threads))
	o.Mapped, o.Objects = grant.Bytes(part*float64(o.Mapped)), grant.Bytes(part*float64(o.Objects))
	o.Files = grant.Bytes(part * float64(o.Files))
	return o
}
