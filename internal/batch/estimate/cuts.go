package estimate

// Cut is a time, in seconds from now, for which an announced cap leaves a job only a share of its room.
type Cut struct{ From, Until, Left float64 }

// leftAt returns the share of its room that the job has at some time. No task starts that would run into a cut, so for one
// that has had no room yet, that begins a whole run sooner. Otherwise the last tasks to start go on for the mean.
func (j *job) leftAt(at float64) float64 {
	early := j.Longest
	if j.widest > 0 {
		early = max(0, early-j.mean)
	}
	left := 1.0
	for _, cut := range j.Cuts {
		if at < cut.From-early {
			break
		} else if at < cut.Until {
			left = min(left, cut.Left)
		}
	}
	return left
}

// requeueDoomed counts as queued the running tasks that a cut will kill.
func (j *job) requeueDoomed() {
	for _, cut := range j.Cuts {
		if cut.Left == 0 && cut.From < j.left {
			j.Queued, j.left, j.Longest = j.Queued+j.Running, cut.From, max(j.Longest, j.mean)
			return
		}
	}
}
