package wire

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/service"
	linkv1 "sublet.example/sublet/proto/sublet/link/v1"
)

func someServices(n int) (all []link.Service) {
	for i := range n {
		all = append(all, link.Service{
			Name: fmt.Sprint("shop/Deployment/checkout-", i), Replicas: 1, Terms: service.Terms{Target: 40 * time.Millisecond},
			Record:  service.Record{Growth: 3e8, Load: 0.8, Watched: 100 * time.Hour},
			Request: size(10), Use: size(5), Pressure: 0.25, P99: 12 * time.Millisecond,
		})
	}
	return all
}

func TestListsAndBriefsArriveAndAnEmptyOneIsNotAMissingOne(t *testing.T) {
	listed := someServices(2)
	listed[0].Terms, listed[0].Problem = service.Terms{Target: time.Second, Probe: "http://:80/", Lend: service.Allowed, PausedUntil: 7}, "a typo"
	listed[1].Terms.Surge = service.Surge{Kind: service.Given, Surge: grant.Surge{CPUPercent: 90, Growth: grant.GiB}}
	listed[1].Record, listed[1].Trusted = service.Record{Growth: 1e9, Load: 0.5, Watched: time.Hour, Away: time.Second}, true
	for _, m := range []Message{
		{Order: &link.Order{Briefed: true, PoolLearns: true, Briefs: []link.Brief{{Name: "a", Record: listed[1].Record}}}},
		{Report: &link.Report{}},
		{Report: &link.Report{Lists: true}},
		{Report: &link.Report{Lists: true, Services: listed}},
		{Order: &link.Order{}},
		{Order: &link.Order{Briefed: true}},
		{Order: &link.Order{Briefed: true, Briefs: []link.Brief{{Name: "a", Terms: listed[0].Terms}, {Name: "b", Terms: service.Terms{Lend: service.Refused}}}}},
	} {
		a, b := pipe(t)
		a.Send(m)
		if got, err := b.Receive(); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("got %+v %+v and %v, want %+v %+v", got.Report, got.Order, err, m.Report, m.Order)
		}
	}
}

func TestOneNodeCannotSpoilTheFleetsList(t *testing.T) {
	if _, err := decode(encode(Message{Report: &link.Report{Lists: true, Services: someServices(link.MaxServices + 1)}})); err == nil {
		t.Error("a list that is too long was taken")
	}
	bad := strings.Repeat("\xffa", 1000)
	m, err := decode(encode(Message{Report: &link.Report{Lists: true, Services: []link.Service{{Name: bad, Terms: service.Terms{Probe: bad}}}}}))
	if s := m.Report.Services[0]; err != nil || !utf8.ValidString(s.Name+s.Terms.Probe) || len(s.Name) > 400 {
		t.Errorf("got %+v and %v", s, err)
	}
}

// BenchmarkReport encodes and decodes a beat with no list, and with lists of some sizes.
func BenchmarkReport(b *testing.B) {
	for _, n := range []int{0, 3, 110, link.MaxServices} {
		b.Run(fmt.Sprint("services=", n), func(b *testing.B) {
			usage := link.Usage{Services: size(5), Requested: size(30), Batch: size(7), Reserve: size(1), Limit: size(9), Pressure: 0.1}
			m := Message{Report: &link.Report{Epoch: 8, Sent: 1 << 40, Beat: true, Offer: size(9), Usage: usage, Lists: n > 0, Services: someServices(n)}}
			var data []byte
			for b.Loop() {
				var frame linkv1.Frame
				data, _ = encode(m).MarshalVT()
				if err := frame.UnmarshalVT(data); err != nil {
					b.Fatal(err)
				} else if _, err := decode(&frame); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(data)), "bytes")
		})
	}
}
