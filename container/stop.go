package container

// StopReason is why a scheduler stopped a container. The ledger keeps it for a scheduler that loses its own record, and the
// highest that was given before the end stands. Zero means that none was, or that the ledger still had a member of 0.4.0.
type StopReason uint8

// The reasons for a stop. Their numbers are stored and sent.
const (
	StopAttempt StopReason = iota + 1 // Only this container is given up. Its task may run again.
	StopTask                          // Its task is cancelled.
	StopJob                           // All the tasks of its job are.
)
