package apipb

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// WindowTo builds the message for w.
func WindowTo(w grant.Window) *pb.Window {
	c, none := w.Cap, grant.NoCap
	m := &pb.Window{
		Name:      w.Name,
		CpuMillis: unless(int64(c.Most.CPU), int64(none.Most.CPU)), MemoryBytes: unless(int64(c.Most.Memory), int64(none.Most.Memory)),
		CpuShare: unless(c.CPUShare, none.CPUShare), MemoryShare: unless(c.MemoryShare, none.MemoryShare),
	}
	if w.From != 0 {
		m.From = timestamppb.New(time.Unix(w.From, 0))
	}
	if w.Until != 0 {
		m.Until = timestamppb.New(time.Unix(w.Until, 0))
	}
	if w.Gap != 0 {
		m.Gap = durationpb.New(w.Gap)
	}
	return m
}

// WindowFrom reads m, which must not be nil.
func WindowFrom(m *pb.Window) grant.Window {
	none := grant.NoCap
	return grant.Window{
		Name: m.GetName(), From: m.GetFrom().GetSeconds(), Until: m.GetUntil().GetSeconds(), Gap: m.GetGap().AsDuration(),
		Cap: grant.Cap{
			Most: grant.Resources{
				CPU: grant.MilliCPU(orElse(m.CpuMillis, int64(none.Most.CPU))), Memory: grant.Bytes(orElse(m.MemoryBytes, int64(none.Most.Memory))),
			},
			CPUShare: orElse(m.CpuShare, none.CPUShare), MemoryShare: orElse(m.MemoryShare, none.MemoryShare),
		},
	}
}

func calendarTo(c *api.Calendar) *pb.Calendar {
	if c == nil {
		return nil
	}
	return &pb.Calendar{Windows: Each(c.Windows, WindowTo)}
}

func calendarFrom(m *pb.Calendar) *api.Calendar {
	if m == nil {
		return nil
	}
	return &api.Calendar{Windows: Each(m.GetWindows(), WindowFrom)}
}

func unless[T comparable](value, unset T) *T {
	if value == unset {
		return nil
	}
	return &value
}

func orElse[T any](value *T, unset T) T {
	if value == nil {
		return unset
	}
	return *value
}
