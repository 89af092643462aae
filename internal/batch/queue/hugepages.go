package queue

import "sublet.example/sublet/container"

// startsHuge is the [container.Spec.HugePages] of a task's next container. The client of a streamed input may not be able to send it twice.
func (t *task) startsHuge(spec *container.Spec) bool {
	outgrew := t.job.outgrew || t.tries != nil && t.End.Cause == container.CauseHugePages // Only the second outlasts a takeover.
	return !outgrew && !spec.StreamStdin && spec.Request.Memory >= container.LeastForHugePages
}

// learnOutgrowth reports whether a container may have reached its limit only through huge pages. Its whole job then does without them.
func (t *task) learnOutgrowth(end container.End) bool {
	outgrew := end.Cause == container.CauseHugePages
	t.job.outgrew = t.job.outgrew || outgrew
	return outgrew
}
