package bench

import (
	"context"
	"net"
	"slices"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/lab/kit/netfault"
)

// With [Options.ZoneRoundTrip], servers take the zones in turn, the scheduler is in the first, and each agent counts as in its broker's.
const zones = 3

// dialAcrossZones is the scheduler's. The whole round trip to another zone is added to what comes back.
func (a *assignment) dialAcrossZones() client.DialFunc {
	var far netfault.Gate
	far.Set(netfault.Conditions{Delay: a.ZoneRoundTrip})
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := a.gate.Dial(ctx, network, address)
		if err != nil || slices.IndexFunc(a.Plan.Servers, func(s Server) bool { return s.API == address })%zones == 0 {
			return conn, err
		}
		return far.Wrap(conn), nil
	}
}
