package programs

// Missed says where the CPU went that the services left and that batch did not keep. It is in core-seconds, but in a [Result]
// it is in shares of the run's idle CPU.
type Missed struct {
	// Something used it.
	Killed     float64 `json:"killed"`     // Containers that were killed.
	Unfinished float64 `json:"unfinished"` // Containers that outlasted the run-out.
	Sweeps     float64 `json:"sweeps"`     // Making pages huge.
	Upkeep     float64 `json:"upkeep"`     // The rest of batch's cgroups: starts, and freeing victims' memory.
	Agent      float64 `json:"agent"`      // The agent and the keeper.
	Ushers     float64 `json:"ushers"`     // The ushers' process. Their hooks run on the time of other threads.
	Outside    float64 `json:"outside"`    // The host, the kernel's own threads, and other processes.

	// It was left idle while a quota held threads back:
	Throttled float64 `json:"throttled"` // that of all batch,
	Capped    float64 `json:"capped"`    // or a container's own.
	// It was left idle with fewer runnable batch threads than cores. What would have had more there:
	Paused   float64 `json:"paused"`   // containers that were not paused,
	Unfilled float64 `json:"unfilled"` // tasks in the room that the grant had,
	Offer    float64 `json:"offer"`    // a grant of all the node's cores,
	Asleep   float64 `json:"asleep"`   // or tasks that used their requests.
	// It was left idle while batch threads waited for other cores.
	Queued float64 `json:"queued"`
}

var causeNames = []any{"KILLED", "UNFIN", "SWEEPS", "UPKEEP", "AGENT", "USHERS", "OUTSIDE", "THROTTLED", "CAPPED", "PAUSED", "UNFILLED", "OFFER", "ASLEEP", "QUEUED"}

// causes is in the order of causeNames.
func (m *Missed) causes() []*float64 {
	return []*float64{
		&m.Killed, &m.Unfinished, &m.Sweeps, &m.Upkeep, &m.Agent, &m.Ushers, &m.Outside, &m.Throttled, &m.Capped, &m.Paused, &m.Unfilled, &m.Offer, &m.Asleep, &m.Queued,
	}
}

func (m *Missed) add(other Missed, weight float64) {
	for i, cause := range other.causes() {
		*m.causes()[i] += weight * *cause
	}
}

func (m *Missed) sum() (sum float64) {
	for _, cause := range m.causes() {
		sum += *cause
	}
	return sum
}

// moment is the node over a tenth of a second, in cores.
type moment struct {
	capacity, services, batch, agent float64
	quota                            float64 // Zero if there is none.
	throttled, capped                float64 // The cores on which that, or a container's own, held a thread back.
	runnable                         float64 // Batch's threads, at the end of it.
	lent                             lent
}

// lent is what an agent last said of its node, in cores.
type lent struct {
	Known     bool    `json:"-"`
	Target    float64 `json:"target"`
	Allocated float64 `json:"allocated"`
	Paused    float64 `json:"paused"` // The requests of the containers that are.
}

// unused says why nothing in the node used the rest of its cores. One more thread at idle priority would have had one core's gaps.
func (m *moment) unused() (out Missed) {
	const binding = 0.9
	left, gaps := max(0, m.capacity-m.services-m.batch-m.agent), 1-m.services/m.capacity
	take := func(from *float64, cores float64) float64 {
		part := max(0, min(*from, cores*gaps))
		*from -= part
		return part
	}
	if m.throttled > 0 && m.quota > 0 && m.batch >= binding*m.quota {
		return Missed{Throttled: left}
	}
	out.Throttled = take(&left, m.throttled)
	out.Capped = take(&left, m.capped)
	lacking := take(&left, m.capacity-m.runnable)
	if m.lent.Known {
		out.Paused = take(&lacking, m.lent.Paused)
		out.Unfilled = take(&lacking, m.lent.Target-m.lent.Allocated)
		out.Offer = take(&lacking, m.capacity-max(m.lent.Target, m.lent.Allocated))
	}
	out.Asleep, out.Queued = lacking, left
	return out
}
