package lentpod

import "strings"

const (
	// SchedulerName is that of the kube-scheduler which has the adapter as its extender.
	SchedulerName = "lent.sublet.example"
	// Gate is the scheduling gate behind which a pod waits, at no cost to the API server, until the adapter has room for it.
	Gate = "sublet.example/capacity"
)

// Every lent pod has PriorityClass, whose value is Priority, so that a service which needs its slot or its volume preempts it.
const (
	PriorityClass       = "sublet-lent"
	Priority      int32 = -100
)

// PriorityAnnotation is a pod's priority among lent work. The webhook sets it from the pod's own class, unless the pod has it already.
const PriorityAnnotation = "sublet.example/priority"

// The pods of a namespace that share a GroupLabel start together, once there are GroupSizeLabel of them.
const (
	GroupLabel     = "sublet.example/group"
	GroupSizeLabel = "sublet.example/group-size"
	MaxGroupSize   = 1000
)

// ContainerAnnotation is the id of a bound pod in the ledger, for `sublet logs`.
const ContainerAnnotation = "sublet.example/container"

// Nodes' names are unique only within a cluster, and Sublet's within a fleet. So a Node may be known there with its pool after
// an underscore, which no Node's own name has.

// InPool returns that longer name.
func InPool(node, pool string) string { return node + "_" + pool }

// NodeOf returns the Node that has some name in Sublet.
func NodeOf(name string) string {
	node, _, _ := strings.Cut(name, "_")
	return node
}
