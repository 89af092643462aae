//go:build linux

package exec

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/sandbox"
)

func (d *Driver) openInputs() *output.Inputs {
	return output.OpenInputs(filepath.Join(d.cfg.StateDir, inputsDir), d.cfg.Store, d.cfg.Scratch, func() grant.Bytes {
		return *cmp.Or(d.room.Load(), new(grant.Bytes(math.MaxInt64)))
	})
}

// stageInputs fetches the chunks of the spec's large files, from which the launcher writes each in its place.
func (d *Driver) stageInputs(t *task, spec *container.Spec, p *sandbox.Plan) error {
	switch {
	case len(spec.Secrets) > 0:
		return fmt.Errorf("secrets: its scheduler had no value for %s: that was deleted, or can't be a variable, or its submitter has left the team", spec.Secrets[0].Name)
	case !slices.ContainsFunc(spec.Files, func(f container.File) bool { return len(f.Chunks) > 0 }):
		return nil
	case d.cfg.Store == nil:
		return errors.New("files: one is in the store, and the node's agent has no --store")
	}
	claim := d.inputs.Claim(t.record.Pool, spec.Team, func() bool { return t.Doomed().Err() == nil && (t.waiterPID() == 0 || t.Launching()) })
	p.Chunks = claim.Dir
	var lost error
	for i, f := range spec.Files {
		switch err := t.unlessKilled(func() error { return claim.Fetch(t.Doomed(), f.Chunks) }); {
		case t.Doomed().Err() != nil:
			return t.Doomed().Err()
		case errors.Is(err, store.ErrNoChunk): // The other files are read too, so that one submission mends all.
			lost = cmp.Or(lost, fmt.Errorf("files[%d]: %w", i, err))
		case err != nil && lost != nil:
			return lost
		case errors.Is(err, output.ErrOverScratch):
			return fmt.Errorf("files[%d]: %w", i, err)
		case errors.Is(err, output.ErrDiskShort):
			t.Kill(container.End{Reason: container.NodeFault, Cause: container.CauseFilledDisk, Detail: err.Error()})
			return err
		case err != nil:
			return sandbox.NodeFault(output.CopyFailed(fmt.Errorf("fetching files[%d]: %w", i, err)))
		}
	}
	return lost
}
