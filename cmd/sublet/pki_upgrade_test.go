//go:build linux

package main

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/pki"
)

// people is the operators of a cluster that is being upgraded, each with whether it should get in.
type people struct {
	*guarded
	parts    []string
	admitted map[*pki.Credentials]bool
}

// onCA runs a command on the CA's machine, and returns what it prints.
func (p *people) onCA(program string, args ...string) string {
	p.t.Helper()
	cmd := p.command(program, slices.Concat([]string{"pki"}, args, []string{"--ca-dir", p.caDir})...)
	cmd.Stderr = p.t.Output()
	output, err := cmd.Output()
	if err != nil {
		p.t.Fatalf("%s pki %v: %v", program, args, err)
	}
	return strings.TrimSpace(string(output))
}

func (p *people) token(program, name string) string {
	return p.onCA(program, "token", "create", "operator", name, "--authority", p.ports["authority"][0].address)
}

func (p *people) enrol(program, token string) *pki.Credentials {
	p.t.Helper()
	dir := p.t.TempDir()
	p.must(program, "pki", "enrol", "--certs", dir, "--token", token)
	return p.load(dir)
}

func (p *people) load(dir string) *pki.Credentials {
	who, err := pki.Load(dir)
	if err != nil {
		p.t.Fatal(err)
	}
	p.admitted[who] = true
	return who
}

// renewed leaves who as it is, and returns a copy that has renewed, as a thief's would have.
func (p *people) renewed(program string, who *pki.Credentials) *pki.Credentials {
	dir := p.t.TempDir()
	bundle, err := pki.ReadBundle(who.Folder())
	if err == nil {
		err = bundle.Write(dir)
	}
	if err != nil {
		p.t.Fatal(err)
	}
	p.must(program, "pki", "renew", "--certs", dir)
	return p.load(dir)
}

func (p *people) revoke(program, name string) {
	p.onCA(program, "revoke", "operator", name)
	for who := range p.admitted {
		p.admitted[who] = p.admitted[who] && who.Identity().Name != name
	}
}

// check asks every port about everyone.
func (p *people) check(when string) {
	p.t.Helper()
	for who, admitted := range p.admitted {
		if admitted { // First, so that no port refuses only because it is down.
			p.await(when, who, true, p.parts...)
		}
	}
	for who, admitted := range p.admitted {
		p.await(when, who, admitted, p.parts...)
	}
}

func (p *people) awaitMembers() {
	for _, m := range p.members {
		p.must("sublet", "ledger", "ok-to-stop", "--wait", m.Name)
	}
}

// This needs the programs of the last release, in the folder $TEST_RELEASE.
func TestAnUpgradeFromTheLastReleaseAdmitsNobodyRevokedAndLocksNobodyOut(t *testing.T) {
	release := os.Getenv("TEST_RELEASE")
	if release == "" {
		t.Skip("TEST_RELEASE is not set")
	}
	for name, authorityFirst := range map[string]bool{"in order": false, "with the authority before two members": true} {
		t.Run(name, func(t *testing.T) { upgradePeople(t, filepath.Join(release, "sublet"), "sublet", authorityFirst) })
	}
}

func upgradePeople(t *testing.T, old, next string, authorityFirst bool) {
	p := &people{guarded: newGuarded(t), admitted: map[*pki.Credentials]bool{}}
	last := []string{"queue0", "adapter"}
	if p.addAgent() {
		last = append(last, "agent")
	}
	p.parts = slices.Sorted(maps.Keys(p.ports))
	keys := t.TempDir()
	if err := p.ca.Save(keys); err != nil {
		t.Fatal(err)
	}
	p.onCA(old, "init", "--cert", filepath.Join(keys, pki.CAFile), "--key", filepath.Join(keys, "ca.key"))
	p.startFrom(old, p.parts...)
	p.must(old, "ledger", "found")
	held := map[string]*pki.Credentials{}
	for _, name := range []string{"stays", "rehired", "by-serial", "during", "after", "at-the-end"} {
		held[name] = p.enrol(old, p.token(old, name))
	}
	spent, unused := p.token(old, "spent"), p.token(old, "newcomer")
	p.enrol(old, spent)
	p.check("at first")
	p.revoke(old, "rehired")
	p.must(old, "pki", "revoke-serial", pki.Serial(held["by-serial"].Certificate()))
	p.admitted[held["by-serial"]] = false
	p.enrol(old, p.token(old, "rehired"))
	p.check("before the upgrade")

	p.startFrom(next, "member0")
	p.awaitMembers()
	p.onCA(next, "list") // The package is on the CA's machine, and its server has not restarted.
	p.enrol(old, p.token(next, "between"))
	revoker := old
	if authorityFirst {
		p.startFrom(next, "authority")
		p.await("after its upgrade", held["stays"], true, "authority")
		revoker = next
	}
	p.renewed(old, held["during"])
	p.revoke(revoker, "during")
	p.check("with one member upgraded")

	for _, part := range []string{"member1", "member2", "diskless"} {
		p.startFrom(next, part)
		p.awaitMembers()
	}
	p.startFrom(next, "authority")
	p.awaitNewestFormat()
	p.check("with the brokers and the authority upgraded")
	p.renewed(old, held["stays"])
	p.renewed(old, held["after"])
	p.enrol(old, unused)
	again := p.command(old, "pki", "enrol", "--certs", t.TempDir(), "--token", spent, "--timeout", time.Minute.String())
	if output, err := again.CombinedOutput(); err == nil || !strings.Contains(string(output), "has been used") {
		t.Errorf("the spent token got %v: %s", err, output)
	}
	p.check("with certificates of both releases")
	for _, name := range []string{"after", "newcomer"} {
		p.revoke(next, name)
		p.enrol(next, p.token(next, name))
	}
	p.check("after revocations that the older parts must follow")

	p.startFrom(next, last...)
	p.revoke(next, "at-the-end")
	p.check("after the upgrade")
}
