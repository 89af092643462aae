//go:build linux

package rig

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/driver"
	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/pki"
)

// revocationBound is how long brokers may take to refuse a revoked certificate.
const revocationBound = time.Second

// outsiders hold certificates only to try what they may not do.
var outsiders = []pki.Identity{
	{Role: pki.Viewer, Name: "viewer"},
	{Role: pki.Scheduler, Name: "elsewhere", Pools: []string{"other"}},
	{Role: pki.Operator, Name: "revoked"},
}

// revoke revokes a certificate, waits until every broker must know, and returns its serial number.
func (c *cluster) revoke(ctx context.Context, name string) (string, error) {
	bundle, err := pki.ReadBundle(c.certs(name))
	if err != nil {
		return "", err
	}
	chain, err := pki.ParseCertificates(bundle.Cert)
	if err != nil {
		return "", err
	}
	_, err = c.insist(ctx, "pki", "revoke-serial", pki.Serial(chain[0]))
	sleep(ctx, revocationBound)
	return pki.Serial(chain[0]), err
}

// revokeNode cuts a node off for longer than its lease, by its certificate.
func (c *cluster) revokeNode(ctx context.Context, random *rand.Rand) error {
	node := c.anyNode(random)
	serial, err := c.revoke(ctx, node)
	if err != nil {
		return err
	}
	c.during(record.Fault{Harm: record.Revoke, Role: record.Node, Targets: []string{node}}, func() { sleep(ctx, 33*time.Second) })
	_, err = c.insist(ctx, "pki", "revoke-serial", "--forget", serial)
	return err
}

// tryRoles has each holder make its forbidden calls of each broker.
func (c *cluster) tryRoles(ctx context.Context, _ *rand.Rand) error {
	brokers, err := c.leaderFirst(ctx)
	if err != nil {
		return err
	}
	if _, err := c.revoke(ctx, "revoked"); err != nil {
		return err
	}
	ask, err := c.lastAcknowledged()
	if err := errors.Join(err, c.issueStranger()); err != nil {
		return err
	}
	c.announce("roles")
	for _, holder := range slices.Sorted(maps.Keys(driver.Forbidden)) {
		for _, broker := range brokers {
			attempts, err := driver.TryRoles(ctx, holder, c.certs(holder), c.addresses[broker], ask)
			if err != nil {
				return err
			}
			for _, attempt := range attempts {
				c.log.Add(record.Event{Attempt: &attempt})
			}
		}
	}
	return nil
}

// issueStranger makes an operator of another CA, who trusts this cluster's too.
func (c *cluster) issueStranger() error {
	if err := Issue(c.certs("foreign"), nil, nil); err != nil {
		return err
	}
	stranger, err := pki.ReadBundle(filepath.Join(c.certs("foreign"), operatorName))
	if err != nil {
		return err
	}
	ours, err := os.ReadFile(filepath.Join(c.certs(operatorName), pki.CAFile))
	stranger.CA = append(stranger.CA, ours...)
	return errors.Join(err, stranger.Write(c.certs("stranger")))
}

// lastAcknowledged returns the first ask of the newest id that was acknowledged.
func (c *cluster) lastAcknowledged() (record.Ask, error) {
	log, err := record.Open(c.Records(), schedulerName)
	if err != nil {
		return record.Ask{}, err
	}
	defer log.Close()
	past, err := log.Replay()
	asks, order, last := map[string]record.Ask{}, map[string]int{}, ""
	for i, e := range past {
		switch {
		case e.Ask != nil && order[e.Ask.ID] == 0:
			asks[e.Ask.ID], order[e.Ask.ID] = *e.Ask, i+1
		case e.Answer != nil && e.Answer.Outcome == record.Acknowledged && order[e.Answer.ID] > order[last]:
			last = e.Answer.ID
		}
	}
	if err == nil && last == "" {
		err = errors.New("nothing has been acknowledged")
	}
	return asks[last], err
}
