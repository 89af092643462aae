package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/ops/terminal"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// secretFlags give a task some of its team's secrets.
type secretFlags struct {
	Secret     []string `env:"-" sep:"none" placeholder:"NAME[:VAR]" help:"Set a variable, by default NAME, to one of the team's secrets."`
	SecretFile []string `env:"-" sep:"none" placeholder:"NAME[:PATH]" help:"Give it one of the team's secrets as a file."`
}

func (c *specFlags) secrets() (refs []container.SecretRef, _ error) {
	for _, flag := range c.Secret {
		name, variable, _ := strings.Cut(flag, ":")
		refs = append(refs, container.SecretRef{Name: name, Env: cmp.Or(variable, name)})
	}
	for _, flag := range c.SecretFile {
		name, path, _ := strings.Cut(flag, ":")
		path, err := c.place("--secret-file", cmp.Or(path, name))
		if err != nil {
			return nil, err
		}
		refs = append(refs, container.SecretRef{Name: name, File: path})
	}
	return refs, nil
}

type secretCmd struct {
	Set    secretSetCmd    `cmd:"" help:"Add or replace a secret. Its value is standard input, less the ending of a single line."`
	List   secretListCmd   `cmd:"" help:"List a team's secrets. No command shows a value."`
	Delete secretDeleteCmd `cmd:"" help:"Delete a secret. Tasks that name it then fail to start."`
}

type secretTeamFlags struct {
	schedulerFlags

	Team string `env:"-" help:"For operators: whose secrets."`
}

type secretSetCmd struct {
	secretTeamFlags

	From string `env:"-" placeholder:"FILE" help:"Take the value from this file, byte for byte. - is standard input."`
	Name string `arg:"" help:"Letters, digits, '-', '_' and '.'."`
	// Value is only there to be refused, since the parser would quote an argument that it does not expect.
	Value []string `arg:"" optional:"" hidden:""`
}

func (c *secretSetCmd) Run(ctx context.Context) error {
	if len(c.Value) > 0 || strings.Contains(c.Name, "=") || c.From == "" && terminal.Is(os.Stdin) {
		return badInput(errors.New("pipe the value in, or give --from FILE: others could see an argument, or what is typed"))
	}
	const enough = 2 * int64(queue.MaxSecret) // What is cut off here is still too long without its line's ending.
	value, err := readInput(ctx, cmp.Or(c.From, "-"), func(f *os.File) ([]byte, error) { return io.ReadAll(io.LimitReader(f, enough)) })
	if err != nil {
		return badInput(err)
	}
	if c.From == "" {
		value = bareLine(value)
	}
	remote, err := c.connect()
	if err != nil {
		return err
	}
	_, err = ask(ctx, remote, queueclient.API.SetSecret, &pb.SetSecretRequest{Team: c.Team, Name: c.Name, Value: value})
	return err
}

// bareLine drops what an editor or a shell puts around a single line: its ending, and a byte-order mark. It leaves several lines as they are.
func bareLine(text []byte) []byte {
	line, rest, ended := bytes.Cut(text, []byte("\n"))
	if len(rest) > 0 {
		return text
	}
	if ended {
		line = bytes.TrimSuffix(line, []byte("\r"))
	}
	return bytes.TrimPrefix(line, []byte("\ufeff"))
}

type secretListCmd struct {
	secretTeamFlags
	jsonFlag
}

func (c *secretListCmd) Run(ctx context.Context) error {
	remote, err := c.connect()
	if err != nil {
		return err
	}
	reply, err := ask(ctx, remote, queueclient.API.ListSecrets, &pb.ListSecretsRequest{Team: c.Team})
	switch {
	case err != nil:
		return err
	case c.JSON:
		return terminal.JSON(os.Stdout, reply)
	}
	table := terminal.NewTable("NAME", "TEAM", "SET BY", "SET AT")
	for _, s := range reply.GetSecrets() {
		table.Row(s.GetName(), s.GetTeam(), s.GetSetBy(), s.GetSetAt().AsTime().Local().Format(time.DateTime))
	}
	return table.Print(os.Stdout)
}

type secretDeleteCmd struct {
	secretTeamFlags

	Name string `arg:"" help:"The secret's."`
}

func (c *secretDeleteCmd) Run(ctx context.Context) error {
	remote, err := c.connect()
	if err != nil {
		return err
	}
	reply, err := ask(ctx, remote, queueclient.API.DeleteSecret, &pb.DeleteSecretRequest{Team: c.Team, Name: c.Name})
	if err == nil && !reply.GetDeleted() { // A try whose answer was lost may have deleted it, so this is no failure.
		notify(fmt.Sprintf("the team has no secret %s", c.Name))
	}
	return err
}
