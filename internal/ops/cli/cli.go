// Package cli is what the programs sublet and sublet-lab share: how a call is parsed, run and ended.
//
// A command is a struct of kong flags with a Run method. Run may ask for a context.Context, which ends on SIGINT,
// SIGTERM or SIGHUP, and for the *slog.Logger.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/alecthomas/kong"

	"sublet.example/sublet/internal/base/config"
)

// The exit codes.
const (
	ExitOK       = 0
	ExitFailed   = 1 // The command failed, or a promise broke.
	ExitBadInput = 2 // A bad call, setting or file. Nothing was changed.
)

// ExitError is an error that chooses the exit code. A nil Err exits in silence.
type ExitError struct {
	Code int
	Err  error
}

func (e ExitError) Error() string { return fmt.Sprint(e.Err) }
func (e ExitError) Unwrap() error { return e.Err }

// BadInput marks err as the caller's mistake. It passes nil through, and an error that has its code.
func BadInput(err error) error {
	if err == nil || errors.As(err, new(ExitError)) {
		return err
	}
	return ExitError{ExitBadInput, err}
}

// ExitCode returns the code for err, and calls report unless there is nothing to say.
func ExitCode(err error, report func(error)) int {
	if err == nil {
		return ExitOK
	}
	exit := ExitError{ExitFailed, err}
	errors.As(err, &exit)
	if exit.Err != nil {
		report(err)
	}
	return exit.Code
}

// Execute parses args into commands, a struct that embeds global, and runs the command that they name.
func Execute(ctx context.Context, commands any, global *config.Global, description string, args []string) error {
	parser := kong.Must(commands, config.Options(), kong.Name("sublet"), kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}))
	if len(args) == 0 {
		args = []string{"--help"}
	}
	call, err := parser.Parse(args)
	if err != nil {
		return BadInput(err)
	}
	log := global.Logger(os.Stderr)
	slog.SetDefault(log)
	if global.PrintSettings {
		return config.Print(os.Stdout, call)
	}
	call.BindTo(ctx, (*context.Context)(nil))
	return call.Run(log)
}
