package apipb

import (
	"testing"

	"sublet.example/sublet/container"
)

func TestARefusedContainersRecordSaysForWhat(t *testing.T) {
	r := container.Record{State: container.Refused, Refusal: container.NotAllowed, Disallowed: container.ItsMount}
	if r = RecordFrom(RecordTo(r)); r.Refusal != container.NotAllowed || r.Disallowed != container.ItsMount {
		t.Errorf("it was refused as %v, for its %v", r.Refusal, r.Disallowed)
	}
}
