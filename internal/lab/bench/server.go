package bench

import (
	"context"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/broker/server"
	"sublet.example/sublet/internal/ledger/member"
)

// runServer is one life of a broker, of a member of the ledger, or of both.
func (a *assignment) runServer(ctx context.Context) error {
	gctune.KeepLean()
	self := a.Plan.Servers[a.Server]
	group, ctx := errgroup.WithContext(ctx)
	var local *member.Member
	if self.Ledger != "" {
		listener, err := net.Listen("tcp", self.Ledger)
		if err != nil {
			return err
		}
		local, err = member.Start(a.membersGate.Listener(listener), member.Options{
			Name: self.Name, Dir: a.Dir, Members: a.Plan.members(), Credentials: a.credentials, Logger: a.log,
			Dial: a.membersGate.Dial, BeforeSync: func() { time.Sleep(a.harm.Load().SlowDisk) },
		})
		if err != nil {
			return err
		}
		group.Go(func() error { return local.Wait(ctx) })
	}
	if self.API != "" {
		group.Go(func() error { return a.runBroker(ctx, self, local) })
	}
	return group.Wait()
}

func (a *assignment) runBroker(ctx context.Context, self Server, local *member.Member) error {
	listener, err := net.Listen("tcp", self.API)
	if err != nil {
		return err
	}
	return server.Run(ctx, server.Options{
		Name: self.Name, Listener: a.gate.Listener(listener), Address: self.API, Credentials: a.credentials,
		Members: a.Plan.members(), Local: local, Logger: a.log,
		Dial: a.membersGate.Dial, Wall: func() time.Time { return time.Now().Add(a.harm.Load().Clock) },
	})
}
