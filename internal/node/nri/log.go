//go:build linux

package nri

import (
	"context"
	"fmt"
	"log/slog"
)

// quiet passes on only the NRI library's warnings and errors. It would otherwise log each attempt to connect.
type quiet struct{ log *slog.Logger }

func (quiet) Debugf(context.Context, string, ...any) {}
func (quiet) Infof(context.Context, string, ...any)  {}

func (q quiet) Warnf(ctx context.Context, format string, args ...any) {
	q.log.WarnContext(ctx, fmt.Sprintf(format, args...))
}

func (q quiet) Errorf(ctx context.Context, format string, args ...any) {
	q.log.ErrorContext(ctx, fmt.Sprintf(format, args...))
}
