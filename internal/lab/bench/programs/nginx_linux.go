package programs

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
)

const (
	usualPage = 60_000
	// shortPage takes about 0.1 ms to compress and send.
	shortPage = 2_000
)

// nginx is one master and its workers.
type nginx struct {
	workers        int
	cpus           []int  // If set, the only ones that its workers use.
	http, location string // More directives.
}

// start runs it on a new address of the service, with the service's folder as its root.
func (n nginx) start(s *service) error {
	port, err := s.listen()
	var affinity string
	if len(n.cpus) > 0 {
		var mask big.Int
		for _, cpu := range n.cpus {
			mask.SetBit(&mask, cpu, 1)
		}
		affinity = "worker_cpu_affinity " + mask.Text(2) + ";"
	}
	config := fmt.Sprintf(`daemon off; pid %[1]s/%[3]s.pid; error_log stderr; worker_processes %[2]d; %[4]s events {}
http {
  access_log off; keepalive_requests 1000000000; keepalive_timeout 1h; default_type text/html;
  client_body_temp_path %[1]s; proxy_temp_path %[1]s; fastcgi_temp_path %[1]s; uwsgi_temp_path %[1]s; scgi_temp_path %[1]s;
  %[5]s
  server { listen 127.0.0.1:%[3]s reuseport; root %[1]s; location / { %[6]s } }
}`, s.dir, n.workers, port, affinity, n.http, n.location)
	file := filepath.Join(s.dir, port+".conf")
	if err := cmp.Or(err, os.WriteFile(file, []byte(config), 0o644)); err != nil {
		return err
	}
	return s.rig.serve(s.group, s.name, s.rig.paths["nginx"], "-c", file)
}

func (s *service) page() string { return filepath.Join(s.dir, "page.html") }

// servePage starts servers that compress a page of some size for each request.
func (s *service) servePage(size int, servers ...nginx) error {
	err := writeProse(s.page(), size)
	for _, n := range servers {
		n.http = "gzip on; gzip_comp_level 6;"
		err = cmp.Or(err, n.start(s))
	}
	return err
}

func dialNginx(ctx context.Context, s *service, n int) (func() error, func(), error) {
	return dialHTTP(ctx, s, n, hasHeader("Content-Encoding", "gzip"))
}

// startNginx has a worker for each core of the node.
func startNginx(_ context.Context, s *service) error {
	err := s.servePage(usualPage, nginx{workers: len(s.rig.node.Cores())})
	if err == nil {
		s.probe = "http://" + s.addresses[0] + "/page.html"
	}
	return err
}

func startShort(_ context.Context, s *service) error {
	return s.servePage(shortPage, nginx{workers: len(s.rig.node.Cores())})
}

// startPinned pins a worker to each core. Each has its own address, since the kernel would deal connections out unevenly, and a
// pinned worker can't make up for that.
func startPinned(_ context.Context, s *service) error {
	var servers []nginx
	for _, cpu := range s.rig.node.Cores() {
		servers = append(servers, nginx{workers: 1, cpus: []int{cpu}})
	}
	return s.servePage(usualPage, servers...)
}

// startHalf keeps its workers to the first half of the cores, among which they may move.
func startHalf(_ context.Context, s *service) error {
	cores := s.rig.node.Cores()
	return s.servePage(usualPage, nginx{workers: len(cores), cpus: cores[:(len(cores)+1)/2]})
}

// links is how many servers a request to the chain passes through.
const links = 5

// startChain starts servers that each have a worker for each core. The first reads a page from its file, and each of the others
// asks the one before it. Each searches the page for the full stop at its end, and puts its own number before that.
func startChain(_ context.Context, s *service) error {
	err := writeProse(s.page(), usualPage)
	text, readErr := os.ReadFile(s.page())
	err = cmp.Or(err, readErr, os.WriteFile(s.page(), append(text, '.'), 0o644))
	for link := 1; link <= links && err == nil; link++ {
		n := nginx{workers: len(s.rig.node.Cores()), location: fmt.Sprintf("sub_filter . %d.; output_buffers 1 128k;", link)}
		if link > 1 {
			n.http = fmt.Sprintf("upstream before { server %s; keepalive 32; keepalive_requests 1000000000; keepalive_timeout 1h; }", s.addresses[0])
			n.location += `proxy_pass http://before; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_buffer_size 128k; proxy_buffers 4 128k;`
		}
		s.addresses = nil // The load goes only to the last.
		err = n.start(s)
	}
	return err
}

func dialChain(ctx context.Context, s *service, n int) (func() error, func(), error) {
	want, err := os.ReadFile(s.page())
	if err != nil {
		return nil, nil, err
	}
	want = bytes.TrimSuffix(want, []byte("."))
	for link := 1; link <= links; link++ {
		want = strconv.AppendInt(want, int64(link), 10)
	}
	want = append(want, '.')
	var got bytes.Buffer
	return dialHTTP(ctx, s, n, func(_ http.Header, body io.Reader) error {
		got.Reset()
		_, err := got.ReadFrom(body)
		if err == nil && !bytes.Equal(got.Bytes(), want) {
			err = fmt.Errorf("its page has %d bytes and not %d, or other ones; it ends with %q", got.Len(), len(want), got.Bytes()[max(0, got.Len()-2*links):])
		}
		return err
	})
}
