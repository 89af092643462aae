package raftlog

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/hashicorp/raft"
	"go.etcd.io/bbolt"

	"sublet.example/sublet/grant"
)

// ErrFounded means that a founding changed nothing, because there is a cluster already.
var ErrFounded = errors.New("there is a cluster already")

// Genesis writes a new cluster's first state, in the form that [Machine.Restore] reads.
type Genesis func(grant.ClusterID, io.Writer) error

// Found makes an empty data folder the named member's, and the first of a cluster with a new id. The other members
// start empty, and copy from it.
func Found(dir, name string, members []Peer, genesis Genesis) (grant.ClusterID, error) {
	if err := ValidateMembers(name, members); err != nil {
		return 0, err
	}
	d, err := openDisk(dir, func() {}, func(error) {})
	if err != nil {
		return 0, err
	}
	err = d.found(name, members, genesis)
	return d.standing().Cluster, errors.Join(err, d.close())
}

// Found makes this member the first of a new cluster, if it and all the others are running with empty folders.
func (l *Log) Found(ctx context.Context, genesis Genesis) error {
	reply := make(chan error, 1)
	for l.disk.standing().Cluster == 0 {
		select {
		case l.founding <- func() { reply <- l.foundIfAllEmpty(genesis) }:
			return <-reply
		case <-time.After(askEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return ErrFounded
}

func (l *Log) foundIfAllEmpty(genesis Genesis) error {
	answers, errs := l.ask(l.options.Members)
	for _, p := range l.options.Members {
		if a := answers[p.Name]; a.Cluster != 0 || a.SetAside || l.setAside.Load() {
			return ErrFounded
		}
		if err := errs[p.Name]; err != nil {
			return fmt.Errorf("every member must be running, and %v does not answer: %w", p, err)
		}
	}
	return l.disk.found(l.options.Name, l.options.Members, genesis)
}

// found writes the first state as a snapshot, so that no member makes up its own from its own defaults.
func (d *disk) found(name string, members []Peer, genesis Genesis) error {
	if d.standing().Cluster != 0 {
		return fmt.Errorf("%w in %s", ErrFounded, d.dir)
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	cluster, first := grant.ClusterID(binary.BigEndian.Uint64(random[:])|1), configurationOf(members)
	to, err := d.Create(raft.SnapshotVersionMax, 1, 1, first, 1, new(transport))
	if err != nil {
		return err
	}
	if err := (roll{Members: namesOf(first)}).write(to, func(w io.Writer) error { return genesis(cluster, w) }); err != nil {
		return errors.Join(err, to.Cancel())
	}
	if err := to.Close(); err != nil {
		return err
	}
	return d.claim(name, cluster, 1)
}

// Salvage feeds a Machine everything in a stopped member's folder, for when no quorum is left. That includes entries
// that may never have been committed, and lacks any that this member missed. It leaves the folder as it is.
func Salvage(dir string, machine Machine) error {
	if _, err := os.Stat(filepath.Join(dir, logFile)); err != nil {
		return fmt.Errorf("%s is not a member's data folder: %w", dir, err)
	}
	d, err := inspectDisk(dir, func(error) {}, func(d *disk) error { return d.openBolt(bbolt.Options{ReadOnly: true}) })
	if err != nil {
		return err
	}
	return errors.Join(d.replay(machine), d.close())
}

func (d *disk) replay(machine Machine) error {
	all, err := d.List()
	if err != nil || len(all) == 0 {
		return errors.Join(fmt.Errorf("%s holds no ledger", d.dir), err)
	}
	_, content, err := d.Open(all[0].ID)
	if err != nil {
		return err
	}
	a := &applier{machine: machine, disk: d}
	if err := errors.Join(a.Restore(content), content.Close()); err != nil || d.logIsReplaced() {
		return err
	}
	read := d.entries.Read
	if d.label.Format == boltFormat {
		read = d.readBoltEntry
	}
	for index := d.snapshot.Index + 1; index <= d.last.Index && a.broken == nil; index++ {
		e, err := read(index)
		if err != nil {
			return damaged(d.dir, err)
		}
		if e.Type == raft.LogCommand {
			a.Apply(&e)
		}
	}
	return a.broken
}
