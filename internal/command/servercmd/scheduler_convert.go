package servercmd

import (
	"log/slog"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/batch/queue/server"
)

type convertQueueCmd struct {
	Data string `required:"" env:"-" type:"existingdir" placeholder:"DIR" help:"The folder of a scheduler of release 0.1.0, which must be stopped."`
	Pool string `required:"" env:"-" help:"The pool that it scheduled."`
}

func (c *convertQueueCmd) Run(log *slog.Logger) error {
	if err := apipb.CheckName("--pool", c.Pool); err != nil {
		return badInput(err)
	}
	return server.Convert(c.Data, c.Pool, log)
}
