package agent

// RevokedList is where an agent puts the brokers' lists of revoked certificates: first its link's, and second its spare's.
// No method may wait.
type RevokedList interface {
	Version() string
	Set(serials []string)
	SecondVersion() string
	SetSecond(serials []string)
}

// noList asks for none.
type noList struct{}

func (noList) Version() string       { return "" }
func (noList) Set([]string)          {}
func (noList) SecondVersion() string { return "" }
func (noList) SetSecond([]string)    {}
