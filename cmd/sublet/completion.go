package main

import (
	"embed"
	"os"
)

//go:embed completion
var completionScripts embed.FS

type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of: ${enum}."`
}

func (*completionCmd) Help() string {
	return "The Debian package installs these. Otherwise: source <(sublet completion bash)"
}

func (c *completionCmd) Run() error {
	script, err := completionScripts.ReadFile("completion/" + c.Shell)
	if err == nil {
		_, err = os.Stdout.Write(script)
	}
	return err
}
