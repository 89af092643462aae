// Package cli is what sublet and the programs that it hands commands to share: how a call is parsed, run and ended.
//
// A command is a struct of kong flags with a Run method. Run may ask for a context.Context, which ends on SIGINT,
// SIGTERM or SIGHUP, and for the *slog.Logger. A command with the tag "nohup" outlives SIGHUP.
package cli

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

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

// Commands is a struct of kong commands that embeds [config.Global].
type Commands interface{ Globals() *config.Global }

// Main runs the command that the process's arguments name, and exits.
func Main(commands Commands, description string) {
	// Signals keep their default action while the call is parsed. That may execute another program, which would
	// never hear of a signal that this one had caught.
	call, err := parse(commands, description, os.Args[1:])
	if err == nil {
		if strays := strayVariables(call.Model); len(strays) > 0 {
			commands.Globals().Logger(os.Stderr).Warn("these variables are not settings of this program", "names", strays)
		}
		command := call.Selected()
		err = run(interruptible(command == nil || !command.Tag.Has("nohup")), call, commands.Globals())
	}
	os.Exit(ExitCode(err, Report))
}

// Execute parses args into commands, and runs the command that they name.
func Execute(ctx context.Context, commands Commands, description string, args []string) error {
	call, err := parse(commands, description, args)
	if err != nil {
		return err
	}
	return run(ctx, call, commands.Globals())
}

func parse(commands Commands, description string, args []string) (*kong.Context, error) {
	parser := kong.Must(commands, config.Options(), kong.Name("sublet"), kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}))
	if len(args) == 0 {
		args = []string{"--help"}
	}
	call, err := parser.Parse(args)
	traced := call
	if failed, ok := errors.AsType[*kong.ParseError](err); ok {
		traced = failed.Context
	}
	if traced != nil && slices.ContainsFunc(traced.Path, cutShort) {
		return nil, BadInput(errors.New("put -- before the command, and sublet's own flags before that, so that it is plain whose each flag is"))
	}
	return call, BadInput(err)
}

// cutShort reports whether the parser went on after an argument with the tag "last", which holds a user's command. It would take the
// -n of "sublet run sort -n" for sublet's own.
func cutShort(step *kong.Path) bool {
	return step.Positional != nil && step.Positional.Tag.Has("last") && len(step.Remainder()) > 0
}

func run(ctx context.Context, call *kong.Context, global *config.Global) error {
	log := global.Logger(os.Stderr)
	slog.SetDefault(log)
	if global.PrintSettings {
		return config.Print(os.Stdout, call)
	}
	call.BindTo(ctx, (*context.Context)(nil))
	return call.Run(log)
}

// allVariables lists the variables of every program's settings, since one environment serves them all. To rewrite it:
//
//	go test ./cmd/sublet -run EverySetting -write-settings
//
//go:embed variables.txt
var allVariables string

func strayVariables(app *kong.Application) []string {
	return config.Strays(append(config.Variables(app), strings.Fields(allVariables)...))
}
