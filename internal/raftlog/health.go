package raftlog

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// slowDisk is the time for a write from which a disk is worth an operator's attention at once.
const slowDisk = 400 * time.Millisecond

// Slowness says, for people, what makes a member slow, or returns "". Subject is how to call it.
func (s Standing) Slowness(subject string) string {
	switch {
	case s.SyncTime >= slowDisk:
		return fmt.Sprintf("a write to the disk of %s takes %v or more", subject, s.SyncTime.Truncate(slowCommit))
	case s.Phase == Leading && s.Late():
		return fmt.Sprintf("a commit by %s takes %v or more", subject, s.CommitTime.Truncate(slowCommit))
	}
	return ""
}

// LosesLargePackets names that fault for people.
func LosesLargePackets(from, to string) string {
	return fmt.Sprintf("large packets are lost between %s and %s, or are very slow: check the MTU", from, to)
}

// Collectors returns the metrics of a member's disk and links.
func Collectors(subsystem string, standing func() Standing) []prometheus.Collector {
	gauge := func(name, help string, labels prometheus.Labels, read func(Standing) float64) prometheus.Collector {
		options := prometheus.GaugeOpts{Namespace: "sublet", Subsystem: subsystem, Name: name, Help: help, ConstLabels: labels}
		return prometheus.NewGaugeFunc(options, func() float64 { return read(standing()) })
	}
	const broken = "Members that have not answered this one for some seconds, or have answered only small messages."
	return []prometheus.Collector{
		gauge("voters", "Members that vote, as this one knows.", nil, func(s Standing) float64 { return float64(len(s.Voters())) }),
		gauge("term", "The Raft term, which rises with each election.", nil, func(s Standing) float64 { return float64(s.Term) }),
		gauge("write_seconds", "The quickest of the last four writes to the disk, or the age of one that hangs.", nil,
			func(s Standing) float64 { return s.SyncTime.Seconds() }),
		gauge("commit_seconds", "What one commit takes, or would if this member led.", nil, func(s Standing) float64 { return s.CommitTime.Seconds() }),
		gauge("broken_links", broken, prometheus.Labels{"fault": "cut"}, func(s Standing) float64 { return float64(len(s.Unreached)) }),
		gauge("broken_links", broken, prometheus.Labels{"fault": "large_packets"}, func(s Standing) float64 { return float64(len(s.LosesLarge)) }),
	}
}
