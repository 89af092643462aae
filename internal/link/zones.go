package link

// Zones gives an agent the zone of each broker, by its address. A broker with no zone sends none. It passes between the shells.
type Zones map[string]string
