package servercmd

import (
	"context"
	"errors"
	"fmt"

	"sublet.example/sublet/internal/base/store/bucket"
)

type convertStoreCmd struct{ bucket.Flags }

func (c *convertStoreCmd) Run(ctx context.Context) error {
	if c.Store == "" {
		return badInput(errors.New("--store: give the one that the agents have"))
	}
	shared, err := c.Open()
	if err != nil {
		return badInput(err)
	}
	switch id, err := shared.ID(ctx); {
	case err != nil:
		return err
	case id == "":
		return badInput(errors.New("--store: no agent has used it, since it has no v1/id; is it mounted, and the one that the agents have?"))
	}
	var seen, summed int
	err = shared.SumCheckpoints(ctx, func(name string, recorded bool) {
		if seen++; recorded {
			summed++
			notify(fmt.Sprint("recorded the checksum of ", name))
		}
	})
	if err != nil {
		return err
	}
	return say(nil, "Every checkpoint now has a checksum. Found: %d. Of those, recorded just now: %d.", seen, summed)
}
