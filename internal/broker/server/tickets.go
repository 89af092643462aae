package server

import (
	"fmt"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/grant"
)

// A broker's ticket is the cluster's id and a reading of the ledger's clock, so every broker takes it.
const ticketForm = "%d.%d.%d"

func (h policies) refuseWithTicket() error {
	return ticket.Refusal(fmt.Sprintf(ticketForm, h.cluster, h.readAt.Era, h.readAt.At))
}

// timeOf returns when a ticket was given, if it can be one of this ledger's.
func (h policies) timeOf(held string) (at api.Stamp, ok bool) {
	var cluster grant.ClusterID
	_, err := fmt.Sscanf(held, ticketForm, &cluster, &at.Era, &at.At)
	return at, err == nil && cluster == h.cluster && !at.After(h.readAt)
}
