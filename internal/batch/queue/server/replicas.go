package server

import (
	"errors"
	"fmt"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
)

func (o *Options) checkReplicas() error {
	switch {
	case len(o.Replicas) == 0:
	case len(o.Replicas) != 3 && len(o.Replicas) != raftlog.MaxMembers:
		return fmt.Errorf("replicas: want three, five or none, got %d", len(o.Replicas))
	case o.Client.Standby:
		return errors.New("standby: replicas choose their own leader, so leave it off")
	default:
		if err := raftlog.ValidateMembers(o.Name, o.Replicas); err != nil {
			return fmt.Errorf("replicas: %w", err)
		}
	}
	return nil
}

func (s *Scheduler) logOptions() raftlog.Options {
	o := &s.options
	return raftlog.Options{
		Name: o.Name, Zone: o.Zone, Dir: o.path(logFolder), Members: o.Replicas, Credentials: o.Credentials, Role: pki.Scheduler, Dial: o.DialPeer,
		Logger: o.Logger, MaxAppend: maxProposals / 2, BeforeSync: o.beforeSync, KeepForJoiner: s.keepForCopy, Moves: &s.moves, Readiness: s.readiness,
		AddsMembers: !o.alone(), Reads: reads060, LeastReads: reads040, KeyID: string(o.SecretsKeys.First()), Database: s.replica,
	}
}
