// Package queue is the core of Sublet's own batch scheduler: a durable queue of tasks that it runs on a pool's grants, again
// and again if need be, until each has finished. It reaches the cluster only through the public client.
//
// [Core] decides, with no clock or I/O. It holds a small record of each unfinished task, in one of the phases of phase.go,
// and emits [Changes]. The packages around it do the rest:
//
//   - server runs a Core while it leads one, three or five replicas, commits its changes to a Raft log, and serves the API.
//   - store applies those changes to each replica's database, which also holds the specs, the keys and the final tasks.
//   - collect copies the tasks' output into the queue, where the cluster has no store.
//   - client calls the API.
package queue
