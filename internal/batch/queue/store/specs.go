package store

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
)

// Specs returns the specs of some tasks, with nil for one that has none.
func (s *Store) Specs(recipes ...queue.Recipe) ([]*container.Spec, error) {
	specs, err := s.ownSpecs(recipes)
	if err == nil {
		err = s.complete(specs, recipes)
	}
	if err != nil {
		return nil, err // A part must never run as a whole spec.
	}
	return specs, nil
}

// ownSpecs returns what is stored under each task's own id, or nil. Placement waits for it, so it reads on several cores.
func (s *Store) ownSpecs(recipes []queue.Recipe) ([]*container.Spec, error) {
	const readers, leastEach = 4, 64
	specs, each := make([]*container.Spec, len(recipes)), max(leastEach, len(recipes)/readers+1)
	var group errgroup.Group
	for from := 0; from < len(recipes); from += each {
		group.Go(func() error {
			for i := from; i < min(from+each, len(recipes)); i++ {
				_, err := read(s.db, specTable.of(recipes[i].Task), func(data []byte) (err error) {
					specs[i], err = queue.DecodeSpec(data)
					return err
				})
				if err != nil {
					return fmt.Errorf("read the spec of task %d: %w", recipes[i].Task, err)
				}
			}
			return nil
		})
	}
	return specs, group.Wait()
}

// complete turns the parts that ownSpecs returned into whole specs. It leaves nil where something is missing.
func (s *Store) complete(specs []*container.Spec, recipes []queue.Recipe) error {
	shared := map[queue.TaskID]*container.Spec{}
	for i, r := range recipes {
		if r.Job != 0 && shared[r.Job] == nil {
			_, err := read(s.db, jobSpecTable.of(r.Job), func(data []byte) (err error) {
				shared[r.Job], err = queue.DecodeSpec(data)
				return err
			})
			if err != nil {
				return err
			}
		}
		switch {
		case r.Job == 0:
		case !r.HasPart || shared[r.Job] == nil:
			specs[i] = shared[r.Job]
		case specs[i] != nil:
			specs[i] = queue.WithPart(shared[r.Job], specs[i])
		}
	}
	return nil
}
