//go:build linux

package linux

import (
	"os"
	"strconv"
	"time"

	"sublet.example/sublet/mono"
)

// nriFile, in a runDir, has the last time at which sublet-nri was awake and connected to the container runtime.
const nriFile = "nri"

// NRIBeat is how often sublet-nri says that it is connected. Its word stands for four times as long.
const NRIBeat = 500 * time.Millisecond

// SayNRIConnected tells the agent whether pods' starts are held.
func SayNRIConnected(runBase string, connected bool) error {
	dir, err := runDirIn(runBase)
	if err != nil {
		return err
	}
	if !connected {
		return os.RemoveAll(dir.path(nriFile))
	}
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return err
	}
	return replaceFile(dir.path(nriFile), strconv.AppendInt(nil, int64(mono.Now()), 10))
}

// NRIConnected reports whether pods' starts are held.
func NRIConnected(runBase string) bool {
	dir, _ := runDirIn(runBase) // What can't be read says no.
	text, _ := os.ReadFile(dir.path(nriFile))
	beat, err := strconv.ParseInt(string(text), 10, 64)
	return err == nil && mono.Now().Sub(mono.Time(beat)) < 4*NRIBeat
}
