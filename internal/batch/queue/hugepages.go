package queue

import "sublet.example/sublet/container"

// startsHuge is the [container.Spec.HugePages] of a task's next container.
func (t *task) startsHuge() bool {
	outgrew := t.job.outgrew || t.tries != nil && t.End.Cause == container.CauseHugePages // Only the second outlasts a takeover.
	return !outgrew && t.shape.Request.Memory >= container.LeastForHugePages
}

// learnOutgrowth reports whether a container may have reached its limit only through huge pages. Its whole job then does without them.
func (t *task) learnOutgrowth(end container.End) bool {
	outgrew := end.Cause == container.CauseHugePages
	t.job.outgrew = t.job.outgrew || outgrew
	return outgrew
}
