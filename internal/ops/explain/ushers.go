package explain

// UshersMove says what follows from the threads that a node's ushers move: "all", "batch" or "off".
func UshersMove(whose string) string {
	switch whose {
	case "all":
		return "they bring the waiting threads of services and batch to cores that can run them"
	case "batch":
		return "they move only batch's threads, so cores stay spare for the services"
	default:
		return "none work, so cores stay spare for the services"
	}
}
