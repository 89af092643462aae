//go:build linux

package proc

// ParentOf returns the PID of a process's parent.
func ParentOf(pid int) (int, error) {
	s, err := readStat(pid)
	return s.parent, err
}
