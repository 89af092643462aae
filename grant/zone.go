package grant

// ZoneLabel is the label in which an agent names its zone, as Kubernetes spells it.
const ZoneLabel = "topology.kubernetes.io/zone"
