package agent

import (
	"strings"

	"sublet.example/sublet/internal/link"
)

// RevokedList is where an agent puts the brokers' list of revoked certificates. Neither method may wait.
type RevokedList interface {
	Version() string
	Set(serials []string)
}

func versionOf(list RevokedList) string {
	if list == nil {
		return ""
	}
	return list.Version()
}

func hear(list RevokedList, m *link.Revoked) {
	if list != nil {
		list.Set(strings.Fields(m.Serials))
	}
}
