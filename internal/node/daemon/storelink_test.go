//go:build linux

package daemon

import (
	"errors"
	"os"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/driver/exec"
)

func TestASaveThatFindsNoPendingObjectIsKeptUntilABrokerHasNamedTheStore(t *testing.T) {
	mountPoint, err := bucket.Flags{Store: t.TempDir()}.Open()
	if err != nil {
		t.Fatal(err)
	}
	o := exec.Options{Store: mountPoint}
	joined, seen := linkStore(&o)
	save := func() error {
		return o.Store.SaveCheckpoint(t.Context(), store.Attempt{Key: "task", ID: "adopted", Generation: 1, Lapsed: func() bool { return true }}, os.DevNull, grant.MiB, nil)
	}
	if err := save(); err == nil || errors.Is(err, store.ErrSuperseded) {
		t.Errorf("before any link, it gives %v", err)
	}
	id, err := mountPoint.ID(t.Context())
	seen(link.StoreSeen{ID: id})
	joined("pool")
	if err := errors.Join(err, save()); !errors.Is(err, store.ErrSuperseded) {
		t.Errorf("in the cluster's store, it gives %v", err)
	}
}
