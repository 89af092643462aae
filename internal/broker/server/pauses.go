package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// maxPause bounds a pause. What should last for longer belongs in the policy.
const maxPause = 30 * 24 * time.Hour

// errNotUpgraded keeps from a broker of 0.5.0 what it would misread.
var errNotUpgraded = connect.NewError(connect.CodeFailedPrecondition,
	errors.New("services can be paused, given terms or learned only once every broker and member of the ledger is of 0.6.0 or later; see 'sublet ledger status'"))

func (s operatorAPI) PauseService(ctx context.Context, r *pb.PauseServiceRequest) (*pb.PolicyResponse, error) {
	length := r.GetLength().AsDuration()
	if length < time.Second || length > maxPause {
		return nil, invalid("length", fmt.Sprintf("is required, and must be from 1s to %v", maxPause))
	}
	return s.pause(ctx, r.GetName(), length, r.GetReason())
}

func (s operatorAPI) ResumeService(ctx context.Context, r *pb.ResumeServiceRequest) (*pb.PolicyResponse, error) {
	return s.pause(ctx, r.GetName(), 0, "")
}

// pause sets a service's pause, or lifts it if the length is zero. It also takes away the pauses that have ended.
func (s *server) pause(ctx context.Context, name string, length time.Duration, reason string) (*pb.PolicyResponse, error) {
	if err := cmp.Or(checkServiceName(name), checkNote("reason", reason)); err != nil {
		return nil, err
	}
	key, note := ledger.ClosureKey{Kind: ledger.ServicePause, Name: name}, "resume service "+name
	if length > 0 {
		note = noted(fmt.Sprintf("pause service %s for %v", name, length), reason)
	}
	return s.changePolicy(ctx, command{note: note, plan: func(h policies) (change ledger.SetPolicy, err error) {
		if !h.upgraded {
			return change, errNotUpgraded
		}
		now := s.opts.Wall()
		change.Policy = h.inForce()
		change.Policy.Version, change.Policy.UnixTime = change.Policy.Version+1, now.Unix()
		if length > 0 {
			end := now.Add(length + time.Second - 1).Unix()
			change.Close = []ledger.Closure{{ClosureKey: key, DrainBy: end, UnixTime: now.Unix(), Reason: reason, Author: callerOf(ctx).Name}}
		} else {
			change.Lift = []ledger.ClosureKey{key}
		}
		ctx, cancel := s.whileQuorate(ctx, ledgerTimeout)
		defer cancel()
		pauses, _, err := s.ledger.Closures(ctx, ledger.ClosureKey{Kind: ledger.ServicePause}, apipb.MaxBatch)
		for _, c := range pauses {
			if c.ClosureKey != key && c.DrainBy <= now.Unix() {
				change.Lift = append(change.Lift, c.ClosureKey)
			}
		}
		return change, err
	}})
}
