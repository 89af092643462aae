package placement

// Doubt says why the pages that a task is expected to hold may be wrong.
type Doubt uint8

// The doubts. Each has lanes of its own.
const (
	NoDoubt    Doubt = iota
	Lookalikes       // Only other tasks have shown them, which need not run the same program.
	OneKill          // One node has, which may only have been short of huge pages.
)

// A lane in doubt has a trial once it has started nothing for trialAfter seconds. That doubles with each trialsToDouble in a row,
// since a wrong one costs a kill at birth. See journal/designs/one-rule-of-admission.md.
const trialAfter, trialsToDouble = 10, 8

// trials keeps a guess at a lane's pages from leaving a node empty for good: now and then, an empty node may take one of its tasks.
type trials struct {
	stalled int // The seconds since a task of the lane last started.
	tried   int // The trials since one last found room for its pages.
}

// dueATrial reports whether a lane's next task may go to a node that has no room for the pages that it is expected to hold.
func (l *lane) dueATrial(n *node) bool {
	return l.Doubt != NoDoubt && l.stalled>>(l.tried/trialsToDouble) >= trialAfter && n.empty()
}

// empty reports whether a node lends, and holds nothing, by both its grant and its room for pages.
func (n *node) empty() bool {
	return n.Free.Memory > 0 && n.Free.Memory >= n.Target.Memory && n.Outlook.AllButEmpty()
}

// reconsider brings a lane's pages up to date, once a second. What was expected of its tasks when they entered may since have been
// found too high, and nothing else would show that while they wait.
func (p *Placer[T]) reconsider(l *lane) {
	pages := l.Pages
	if l.stalled++; pages > 0 {
		pages = min(pages, p.ConstraintOf(l.head.task.(T)).Pages)
	}
	l.need = p.heeded(l.Request.Memory, pages, l.Peak)
	l.barred = p.barred(l)
}

// noteStart records whether a lane's next task, which is about to go to a node, does so on trial.
func (p *Placer[T]) noteStart(n *node, l *lane) {
	if l.Doubt != NoDoubt && !l.hasRoom(n) {
		p.onTrial, l.trials = n, trials{tried: l.tried + 1}
		return
	}
	l.trials = trials{}
}
