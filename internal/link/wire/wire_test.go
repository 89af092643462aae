package wire

import (
	"errors"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	linkv1 "sublet.example/sublet/proto/sublet/link/v1"
)

func size(n int) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(n) * grant.Core, Memory: grant.Bytes(n+1) * grant.GiB}
}

func samples() []Message {
	version, stamp := grant.Version{Cluster: 7, Epoch: 8, Counter: 9}, api.Stamp{Era: 2, At: 3}
	return []Message{
		{Hello: &link.Hello{Node: "n1", Machine: "m1", Incarnation: 3, Attempt: 4, Labels: map[string]string{"zone": "a"}, Capacity: size(32)}},
		{Hello: &link.Hello{Node: "n1", Machine: "m1", Boot: "b", Cluster: 7, Seen: stamp, LastEpoch: 6, RevokedVersion: "v"}},
		{Welcome: &link.Welcome{Cluster: 7, Epoch: 8, Pool: "p", Rejected: "no", Brokers: []string{"a:1"}, Stamp: stamp, Broker: 4}},
		{Report: &link.Report{
			Epoch: 8, Sent: 99, Beat: true, Offer: size(1), Falls: 2,
			Outlook: grant.Outlook{Minute: size(2), TenMinutes: size(3), Hour: size(4), SmallPages: 1, SweptPages: 2, HugePages: 3, Room: grant.PageRoom{Small: 4, Swept: 5, Huge: 6}},
			Usage:   link.Usage{Services: size(5), Requested: size(6), Batch: size(7), Reserve: size(8), Limit: size(9), Pressure: 0.5, Waiting: 3, Bound: link.BoundLatency, Ushers: 2},
			Whole:   true, Lease: grant.DefaultLease, Held: []link.Held{{ID: "a", Request: size(1)}},
			Answers: []link.Answer{{ID: "a"}, {ID: "b", Refusal: container.NoRoom}, {ID: "c", Refusal: container.NotAllowed, Disallowed: container.ItsMount}},
			Ends:    []link.Ended{{ID: "c", End: container.End{Reason: container.ReclaimedMemory, ExitCode: 137, Detail: "why"}}},
		}},
		{Order: &link.Order{
			Terms: link.Terms{
				Version: version, Falls: 2, Target: size(3), Renews: 99, Lease: grant.DefaultLease,
				Fit: true, FitWithin: time.Minute, NoSqueeze: true, Sharing: grant.Sharing{Patience: time.Hour, Growing: true, Surge: grant.Surge{CPUPercent: 90, Growth: grant.GiB}},
			},
			Starts: []link.Start{{ID: "d", Version: version, Spec: &container.Spec{Command: []string{"true"}, Request: size(1)}}},
			Stops:  []container.ID{"a"}, Settled: []container.ID{"c"}, Stamp: stamp, Adrift: true,
			Brokers: []string{"a:1"}, Due: []link.Due{{ID: "e", Within: time.Second, Reason: container.Drained, LastBeat: time.Minute}}, Pending: true,
		}},
		{Spare: &link.Spare{Of: 4, RevokedVersion: "v"}},
		{Revoked: &link.Revoked{Serials: "1\n2"}},
		{DeleteCheckpoints: &link.DeleteCheckpoints{Pool: "red", Keys: []string{"q-1", "q-2"}, SharedKeys: []string{"task"}}},
		{Warning: &link.Warning{First: true, Last: true}},
		{Zones: &link.Zones{"b:2": "east"}},
		{Move: &link.Move{To: "b:2"}},
		{LogQuery: &link.LogQuery{Tag: 1, ID: "a", Output: container.Output{Stderr: true, File: "f"}, Offset: 5}},
		{LogChunk: &link.LogChunk{Tag: 1, Offset: 5, Data: []byte("out"), Done: true, Error: "e"}},
	}
}

func pipe(t *testing.T) (*Conn, *Conn) {
	t.Helper()
	left, right := net.Pipe()
	a, b := NewConn(left), NewConn(right)
	t.Cleanup(a.Close)
	t.Cleanup(b.Close)
	return a, b
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	a, b := pipe(t)
	for _, m := range samples() {
		a.Send(m)
	}
	a.CloseAfterSend()
	for i, want := range samples() {
		if got, err := b.Receive(); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("message %d: got %v, %v", i, encode(got), err)
		}
	}
	if _, err := b.Receive(); err == nil {
		t.Error("the connection stayed open")
	}
}

func TestAPeerThatStopsReadingCostsBoundedMemory(t *testing.T) {
	a, _ := pipe(t)
	chunk := &link.LogChunk{Data: make([]byte, link.MaxLogChunk)}
	for range 3 * maxUnsent / link.MaxLogChunk {
		a.Send(Message{LogChunk: chunk})
	}
	if _, err := a.Receive(); !errors.Is(err, errBacklog) {
		t.Errorf("got %v", err)
	}
}

func TestBadMessagesNameTheField(t *testing.T) {
	for field, m := range map[string]Message{
		"hello.node":        {Hello: &link.Hello{Machine: "m"}},
		"report.amounts":    {Report: &link.Report{Offer: grant.Resources{Memory: 1 << 60}}},
		"report.ends.id":    {Report: &link.Report{Ends: []link.Ended{{}}}},
		"report.held: over": {Report: &link.Report{Whole: true, Ends: make([]link.Ended, maxContainers+1)}},
		"order.starts.id":   {Order: &link.Order{Starts: []link.Start{{ID: "../etc", Spec: &container.Spec{}}}}},
	} {
		if _, err := decode(encode(m)); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("%s: got %v", field, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		b, err := proto.Marshal(encode(m))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var frame linkv1.Frame
		if proto.Unmarshal(b, &frame) != nil {
			return
		}
		if m, err := decode(&frame); err == nil {
			if _, err := decode(encode(m)); err != nil {
				t.Errorf("an accepted message is refused the second time: %v", err)
			}
		}
	})
}

func TestAFrameOfEmptyEntriesIsRefusedBeforeItIsDecoded(t *testing.T) {
	a, b := pipe(t)
	a.Send(Message{Report: &link.Report{Answers: make([]link.Answer, 100_000)}})
	if _, err := b.Receive(); err == nil || !strings.Contains(err.Error(), "answers: must have at most") {
		t.Errorf("got %v", err)
	}
}

func TestABrokerReadsNothingLargeBeforeAHello(t *testing.T) {
	large := Message{LogChunk: &link.LogChunk{Data: make([]byte, link.MaxLogChunk)}}
	for _, greeted := range []bool{false, true} {
		left, right := net.Pipe()
		agent, broker := NewConn(left), NewBrokerConn(right)
		if greeted {
			agent.Send(samples()[0])
			_, _ = broker.Receive()
		}
		agent.Send(large)
		if _, err := broker.Receive(); (err == nil) != greeted {
			t.Errorf("greeted %v: got %v", greeted, err)
		}
		agent.Close()
	}
}

// A broker of 0.4.0 passes that field on to schedulers as it is.
func TestARefusalIsSentApartFromWhatWasDisallowed(t *testing.T) {
	report := reportTo(&link.Report{Answers: []link.Answer{{ID: "a", Refusal: container.NotAllowed, Disallowed: container.ItsMount}}})
	if got := report.GetAnswers()[0].GetRefusal(); container.Refusal(got) != container.NotAllowed {
		t.Errorf("the refusal is sent as %v", got)
	}
}
