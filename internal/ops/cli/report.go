package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/ops/terminal"
)

// Report prints the error that ended a command.
func Report(err error) {
	text := err.Error()
	if coded, ok := errors.AsType[*connect.Error](err); ok { // The code is for programs.
		text = strings.Replace(text, coded.Error(), operator.Message(coded), 1)
	}
	fmt.Fprintln(os.Stderr, "sublet:", terminal.SafeLines(text)) // It may quote a peer.
	// A server can say no more than this in a handshake, and it has no type. HTTP/2 may hide it.
	if strings.Contains(text, "tls: bad certificate") || strings.Contains(text, "conn could not be established") {
		Notify("the server refused the certificate in --certs: it has expired, is revoked, or has the wrong role or CA; see 'sublet pki show'")
	}
}

// Notify tells the user something, on standard error.
func Notify(text string) { fmt.Fprint(os.Stderr, NoticeLine(text)) }

// NoticeLine is the line that [Notify] prints.
func NoticeLine(text string) string { return "sublet: " + terminal.Safe(text) + "\n" }

// Say prints a line if err is nil, and returns err.
func Say(err error, format string, args ...any) error {
	if err == nil {
		fmt.Printf(format+"\n", args...)
	}
	return err
}
