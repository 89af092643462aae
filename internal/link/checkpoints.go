package link

// DeleteCheckpoints has an agent of [sublet.example/sublet/grant.Level040] delete the checkpoints of some keys, since brokers may
// only read the store. It has no answer: the broker sees the result in the store. It passes between the shells; no core sees it.
type DeleteCheckpoints struct {
	Keys []string
}
