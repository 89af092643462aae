package server

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/pki"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

func TestMillionsOfEmptyEntriesAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	c := newBusyCluster(t, 1)
	u := c.as(c.brokers[0], pki.Scheduler, "default")
	const emptyAllocation = "\x12\x00"
	for kind, body := range map[string][]byte{
		"application/proto": bytes.Repeat([]byte(emptyAllocation), apipb.MaxMessage/2),
		"application/json":  []byte(`{"allocations": [` + strings.Repeat("{},", apipb.MaxMessage/4) + `{}]}`),
	} {
		code, reply := read(u.http.Post(u.url+rpc.SchedulerServiceAllocateProcedure, kind, bytes.NewReader(body)))
		if code != http.StatusBadRequest || !strings.Contains(reply, "at most 65536 entries") {
			t.Errorf("%s: got %d, %.200s", kind, code, reply)
		}
	}
}
