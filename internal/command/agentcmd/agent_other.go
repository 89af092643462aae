//go:build !linux

package agentcmd

import "errors"

type agentCmd struct{}

func (agentCmd) Run() error { return errors.New("only a Linux machine can be lent") }

type doctorCmd = agentCmd
