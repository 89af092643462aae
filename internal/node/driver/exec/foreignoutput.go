//go:build linux

package exec

import (
	"context"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/output"
)

// BeginOutput opens a log for another driver's container, among this one's. Its readers wait until keep has been given the text,
// which also goes to the store. Any goroutine may call either.
func (d *Driver) BeginOutput(id container.ID, pool string) (keep func([]byte) error) {
	log := d.logs.Begin(id)
	return func(text []byte) error {
		defer d.logs.Retire(id, 0)
		if err := log.Put(text); err != nil {
			return err
		}
		d.logs.NotePool(id, pool)
		if d.cfg.Store == nil {
			return nil
		}
		return output.Persist(context.Background(), func(ctx context.Context) error {
			return d.logs.Upload(ctx, d.cfg.Store, id, pool, output.Files{})
		})
	}
}
