// Command go is a small batch scheduler on the Go client. It runs a command a number of times on lent capacity, and
// runs it again whenever it is reclaimed.
//
//	go run ./examples/go BROKER CERTS POOL COUNT COMMAND [ARG...]
//
// CERTS is a folder with a scheduler's ca.crt, tls.crt and tls.key. Opening a session takes the pool from the
// scheduler that has it, so use a pool of your own. This one stores nothing, so it can't carry on after a crash.
package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

var errFinished = errors.New("finished")

// job is a session.Handler. The client calls one of its methods at a time, so it needs no lock.
type job struct {
	spec    *container.Spec
	waiting int                   // Copies that have no container.
	mine    map[container.ID]bool // Containers that are starting or running.
	end     context.CancelCauseFunc
}

func (j *job) Opened(mono.Time, *api.Opened) grant.Cursor { return grant.Cursor{} }
func (j *job) Changed(mono.Time, *session.Node)           {}
func (j *job) Lost(mono.Time)                             { j.end(errors.New("another scheduler took the pool")) }

// Ready looks at every node. A scheduler of a large fleet keeps an index up to date from Changed.
func (j *job) Ready(now mono.Time, s *session.Core) {
	s.Confirm(s.Read())
	for _, node := range s.Nodes() {
		for j.waiting > 0 && s.Window() > 0 && j.spec.Request.Fits(node.Free()) {
			id := container.ID(rand.Text())
			if err := s.Allocate(now, id, node, j.spec); err != nil {
				j.end(err)
				return
			}
			j.mine[id] = true
			j.waiting--
		}
	}
	if j.waiting == 0 && len(j.mine) == 0 {
		j.end(errFinished)
	}
}

func (j *job) Answered(_ mono.Time, answer *api.Answer) {
	if answer.Outcome != api.Acknowledged {
		delete(j.mine, answer.ID)
		j.waiting++
	}
}

func (j *job) Ended(_ mono.Time, r *container.Record) {
	if !j.mine[r.ID] {
		return
	}
	delete(j.mine, r.ID)
	fmt.Println(r.Node, r.End.Reason, r.End.ExitCode)
	if r.End.Reason.Disrupted() {
		j.waiting++
	}
}

func main() {
	if len(os.Args) < 6 {
		log.Fatal("usage: BROKER CERTS POOL COUNT COMMAND [ARG...]")
	}
	if err := run(os.Args[1], os.Args[2], os.Args[3], os.Args[4], os.Args[5:]); !errors.Is(err, errFinished) {
		log.Fatal(err)
	}
}

func run(broker, certs, pool, count string, command []string) error {
	copies, badCount := strconv.ParseUint(count, 10, 31)
	pair, badPair := tls.LoadX509KeyPair(filepath.Join(certs, "tls.crt"), filepath.Join(certs, "tls.key"))
	ca, badCA := os.ReadFile(filepath.Join(certs, "ca.crt"))
	if err := errors.Join(badCount, badPair, badCA); err != nil {
		return err
	}
	config := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(ca)

	ctx, end := context.WithCancelCause(context.Background())
	defer end(nil)
	request := grant.Resources{CPU: grant.Core, Memory: 256 * grant.MiB}
	c, err := client.New(client.Options{Pool: pool, Brokers: []string{broker}, TLS: config}, &job{
		spec:    &container.Spec{Command: command[:1], Args: command[1:], Request: request},
		waiting: int(copies), mine: map[container.ID]bool{}, end: end,
	})
	if err != nil {
		return err
	}
	return c.Run(ctx)
}
