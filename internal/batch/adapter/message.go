package adapter

import (
	"context"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
)

const (
	// messageWithin bounds one try at a pod's termination message.
	messageWithin = 3 * time.Second
	// messageTries, with the pauses between them, take about a minute. The pod's end shows only after that.
	messageTries = 10
)

// withMessage returns the detail of a container's end, with the message that it left in place of the word of that. The
// ledger does not hold the text, since viewers and backups would have it. An error asks for another try, unless this is the last.
func withMessage(ctx context.Context, brokers *client.Brokers, id container.ID, end container.End, last bool) (string, error) {
	if !end.LeftMessage {
		return end.Detail, nil
	}
	ctx, cancel := context.WithTimeout(ctx, messageWithin)
	defer cancel()
	var text strings.Builder
	logs := &client.Logs{Brokers: brokers, ID: id, Output: container.Output{File: container.MessagePath}}
	err := logs.CopyToEnd(ctx, &text)
	message := strings.ToValidUTF8(text.String(), "")
	switch {
	case err == nil:
	case last || connect.CodeOf(err) == connect.CodeNotFound:
		message = fmt.Sprintf("[its message could not be read: %v]", err)
	default:
		return "", err
	}
	detail := strings.TrimSuffix(end.Detail, container.MessageLeft)
	if detail != "" {
		detail += "; "
	}
	return detail + message, nil
}
