//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
)

// port is one of a running part's, with the role that its certificate has.
type port struct {
	name, address string
	role          pki.Role
}

// admits reports whether a certificate gets any answer at all. Anyone may connect to the authority, to enrol.
func (p port) admits(who *pki.Credentials) bool {
	if p.name == "renewal" {
		_, _, err := authority.Renew(context.Background(), who, false)
		return err == nil
	}
	web := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: who.ClientTLSFor(p.role), ForceAttemptHTTP2: true}}
	defer web.CloseIdleConnections()
	reply, err := web.Get("https://" + p.address + "/metrics")
	return err == nil && reply.Body.Close() == nil
}

// guarded is a cluster with one of every part, each with its metrics behind TLS.
type guarded struct {
	*upgrade
	ports   map[string][]port // By part.
	metrics map[string]string
	caDir   string
}

func (g *guarded) add(part string, role pki.Role, ports ...port) {
	address := reservedAddress(g.t)
	g.metrics[part] = strings.TrimPrefix(address, "127.0.0.1")
	g.ports[part] = append(ports, port{"metrics", address, role})
}

func (g *guarded) kill(part string) {
	if cmd := g.running[part]; cmd != nil {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		delete(g.running, part)
	}
}

func (g *guarded) start(parts ...string) { g.startFrom("sublet", parts...) }

func (g *guarded) startFrom(program string, parts ...string) {
	for _, part := range parts {
		g.kill(part)
		g.restart(program, part, "--metrics", g.metrics[part])
	}
}

func (g *guarded) signal(signal syscall.Signal, parts ...string) {
	for _, part := range parts {
		if err := g.running[part].Process.Signal(signal); err != nil {
			g.t.Fatal(err)
		}
	}
}

// await waits until every port of some parts admits a certificate, or refuses it.
func (g *guarded) await(when string, who *pki.Credentials, admitted bool, parts ...string) {
	g.t.Helper()
	for _, part := range parts {
		for _, p := range g.ports[part] {
			for began := time.Now(); p.admits(who) != admitted; time.Sleep(100 * time.Millisecond) {
				if time.Since(began) > time.Minute {
					g.t.Fatalf("%s, the %s port of %s admits %v: %t", when, p.name, part, who.Identity(), !admitted)
				}
			}
		}
	}
}

// refuses gives each port one try.
func (g *guarded) refuses(when string, who *pki.Credentials, parts ...string) {
	g.t.Helper()
	for _, part := range parts {
		for _, p := range g.ports[part] {
			if p.admits(who) {
				g.t.Errorf("%s, the %s port of %s admits %v", when, p.name, part, who.Identity())
			}
		}
	}
}

func newGuarded(t *testing.T) *guarded {
	g := &guarded{upgrade: newUpgrade(t), ports: map[string][]port{}, metrics: map[string]string{}, caDir: t.TempDir()}
	for i, m := range g.members {
		g.add(m.Name, pki.Broker, port{"API", g.brokers[i], pki.Broker}, port{"ledger", m.Address, pki.Broker})
	}
	g.add("queue0", pki.Scheduler, port{"API", g.queues[0], pki.Scheduler})

	g.arguments["diskless"] = []string{"broker", "--no-member", "--certs", g.ca.Folder(pki.Broker, "diskless"), "--listen", reservedAddress(t)}
	g.add("diskless", pki.Broker)

	kubeconfig := filepath.Join(t.TempDir(), "kubeconfig")
	text := fmt.Sprintf(`{current-context: c, contexts: [{name: c, context: {cluster: c}}], clusters: [{name: c, cluster: {server: "http://%s"}}]}`, reservedAddress(t))
	if err := os.WriteFile(kubeconfig, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	certs := g.ca.Folder(pki.Scheduler, "adapter", "default")
	g.arguments["adapter"] = []string{
		"kube", "--standby", "--certs", certs, "--kubeconfig", kubeconfig, "--client-ca", filepath.Join(certs, pki.CAFile), "--listen", reservedAddress(t),
	}
	g.add("adapter", pki.Scheduler)

	address := reservedAddress(t)
	g.arguments["authority"] = []string{"pki", "serve", "--ca-dir", g.caDir, "--listen", address}
	g.add("authority", pki.Authority, port{"renewal", address, pki.Authority})
	return g
}

// addAgent reports whether this machine can run one.
func (g *guarded) addAgent() bool {
	if os.Geteuid() != 0 {
		g.t.Log("an agent needs root, so its port is left out")
		return false
	}
	keeper := filepath.Join(g.t.TempDir(), "sublet-keeper")
	g.must("go", "build", "-o", keeper, "../sublet-keeper")
	n := linuxtest.NewNode(g.t, 1)
	g.t.Cleanup(func() { g.kill("agent") })
	g.arguments["agent"] = []string{
		"agent", "--certs", g.ca.Folder(pki.Node, "n"), "--cgroup-parent", n.Path, "--cgroup-name", n.Scope.Name, "--cpus", n.Scope.CPUs,
		"--memory", strconv.Itoa(int(n.Scope.Memory)), "--state-dir", n.StateDir, "--run-dir", n.RunDir, "--keeper", keeper, "--disk-reserve=0",
	}
	g.add("agent", pki.Node)
	return true
}

func TestARevokedCertificateOpensNoPort(t *testing.T) {
	g := newGuarded(t)
	store, err := authority.Init(g.caDir, g.ca.CA)
	if err != nil {
		t.Fatal(err)
	}
	issue := func(name string) *pki.Credentials {
		bundle, err := store.Issue(pki.Request{Identity: pki.Identity{Role: pki.Operator, Name: name}})
		dir := t.TempDir()
		bundle.Authority = []byte(g.ports["authority"][0].address)
		err = errors.Join(err, bundle.Write(dir))
		credentials, unreadable := pki.Load(dir)
		if err != nil || unreadable != nil {
			t.Fatal(err, unreadable)
		}
		return credentials
	}
	good, revoked := issue("good"), issue("revoked")
	withDisk, without, others := []string{"member0", "queue0", "authority"}, []string{"diskless", "adapter"}, []string{"member1", "member2"}
	if g.addAgent() {
		withDisk = append(withDisk, "agent")
	}
	near := slices.Concat(withDisk, without)
	all := slices.Concat(near, others)
	g.start(all...)
	g.must("sublet", "ledger", "found")
	g.await("at first", revoked, true, all...)

	g.must("sublet", "pki", "revoke", "operator", "revoked", "--ca-dir", g.caDir)
	g.await("after the revocation", revoked, false, all...)
	g.await("after the revocation", good, true, all...)
	g.awaitSaved()

	g.signal(syscall.SIGSTOP, others...)
	g.until("PROBLEM", "status")
	g.await("without a quorum", good, true, near...)
	g.refuses("without a quorum", revoked, near...)

	g.start(near...)
	g.await("after a restart without a quorum", good, true, withDisk...)
	g.awaitListening(without...)
	g.refuses("after a restart without a quorum", revoked, near...)

	g.signal(syscall.SIGCONT, others...)
	g.await("with the quorum back", good, true, all...)
	g.refuses("with the quorum back", revoked, all...)
}

// awaitSaved waits for the parts that write their lists some seconds after they hear them.
func (g *guarded) awaitSaved() {
	for part, flag := range map[string]string{"queue0": "--data", "agent": "--state-dir"} {
		at := slices.Index(g.arguments[part], flag)
		for began := time.Now(); at >= 0; time.Sleep(100 * time.Millisecond) {
			if _, err := os.Stat(filepath.Join(g.arguments[part][at+1], pki.RevokedFile)); err == nil {
				break
			} else if time.Since(began) > time.Minute {
				g.t.Fatal(err)
			}
		}
	}
}

func (g *guarded) awaitListening(parts ...string) {
	for _, part := range parts {
		for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			if conn, err := net.Dial("tcp", g.ports[part][0].address); err == nil && conn.Close() == nil {
				break
			} else if time.Since(began) > time.Minute {
				g.t.Fatal(err)
			}
		}
	}
}
