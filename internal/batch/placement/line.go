package placement

import (
	"cmp"
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// Shape is all that placement knows of a task.
type Shape struct {
	Request  grant.Resources
	Priority int32 // Higher goes first.
	Kind     string
}

// ShapeOf returns the shape of a spec.
func ShapeOf(spec *container.Spec) Shape {
	return Shape{Request: spec.Request, Priority: spec.Priority, Kind: spec.Labels[container.KindLabel]}
}

// Ticket is a task's place in line. The caller keeps it inside its own record, so that waiting allocates nothing.
type Ticket struct {
	task       any
	lane       *lane // Nil while it is not in line.
	prev, next *Ticket
	number     int64 // Rises with each new task. Invariant: it never falls along a lane.
}

// lane holds the waiting tasks of one shape, oldest first.
type lane struct {
	Shape
	head, tail *Ticket
	tasks      int
	claims     int // Nodes kept for it. Invariant: claims <= tasks.
	runTime    *runTime
	stake      float64 // See weigh.
	fresh      bool    // The index may hold a node for it.
	inFresh    bool    // It is in Placer.fresh.
}

// place is a lane's place in line. It repeats what a search needs, so that a search stays in one array.
type place struct {
	request  grant.Resources
	priority int32
	number   int64 // Of the lane's head.
	lane     *lane
}

// maxIdleLanes bounds the empty lanes that are kept for reuse.
const maxIdleLanes = 4096

// line is every waiting task.
type line struct {
	lanes  map[Shape]*lane
	order  []place // The lanes that hold tasks: by priority, then oldest head first.
	issued int64
	tasks  int
}

func (q *line) enter(t *Ticket, shape Shape, front bool) *lane {
	l := q.lanes[shape]
	if l == nil {
		l = &lane{Shape: shape}
		q.lanes[shape] = l
	}
	if !front || t.number == 0 {
		q.issued++
		t.number = q.issued
	}
	t.lane = l
	q.tasks++
	l.tasks++
	switch {
	case l.head == nil:
		l.head, l.tail = t, t
		q.order = slices.Insert(q.order, q.search(l.place()), l.place())
	case front:
		// It shares the head's number. With its own, each killed task would count as passed over for all of its run.
		t.number, t.next, l.head.prev, l.head = l.head.number, l.head, t, t
	default:
		t.prev, l.tail.next, l.tail = l.tail, t, t
	}
	return l
}

func (q *line) leave(t *Ticket) {
	l := t.lane
	if t.next != nil {
		t.next.prev = t.prev
	} else {
		l.tail = t.prev
	}
	if t.prev != nil {
		t.prev.next = t.next
	} else {
		q.advance(l)
	}
	t.lane, t.prev, t.next = nil, nil, nil
	q.tasks--
	l.tasks--
}

// advance drops a lane's head, and moves the lane back to the place of its next task.
func (q *line) advance(l *lane) {
	from := q.search(l.place())
	for q.order[from].lane != l { // Lanes can share a number.
		from++
	}
	if l.head = l.head.next; l.head == nil {
		q.order = slices.Delete(q.order, from, from+1)
		if len(q.lanes) > len(q.order)+maxIdleLanes {
			delete(q.lanes, l.Shape)
		}
		return
	}
	to := max(from, q.search(l.place())-1)
	copy(q.order[from:to], q.order[from+1:to+1])
	q.order[to] = l.place()
}

func (l *lane) place() place { return place{l.Request, l.Priority, l.head.number, l} }

// search returns the first position whose lane does not go before p.
func (q *line) search(p place) int {
	i, _ := slices.BinarySearchFunc(q.order, p, func(a, b place) int {
		if a.priority != b.priority {
			return cmp.Compare(b.priority, a.priority)
		}
		return cmp.Compare(a.number, b.number)
	})
	return i
}
