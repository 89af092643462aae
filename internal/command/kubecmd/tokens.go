package kubecmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2/maybe"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/kube/enrolment"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
)

type kubeTokensCmd struct {
	config.Certs
	apiServer

	CADir         string            `name:"ca-dir" default:"/var/lib/sublet/authority" placeholder:"DIR" help:"The CA's folder (default: ${default})."`
	Authority     string            `default:"127.0.0.1:7402" placeholder:"HOST:PORT" help:"Where that folder's 'sublet pki serve' renews the operator's certificate (default: ${default})."`
	Listen        string            `default:":7403" placeholder:"HOST:PORT" help:"Where to serve (default: ${default})."`
	ServingCerts  string            `default:"/etc/sublet/serving" placeholder:"DIR" help:"A folder with tls.crt and tls.key for the name tokens.sublet.invalid (default: ${default})."`
	Namespace     string            `default:"sublet" help:"The chart's namespace, in every cluster."`
	Pool          string            `default:"default" help:"This cluster's pool."`
	OtherClusters string            `placeholder:"DIR" help:"A folder with a kubeconfig for each other cluster, under the name of its pool."`
	Found         []member.Peer     `placeholder:"NAME=HOST:PORT" help:"Found the ledger on these members, once in the life of the CA's folder."`
	MaxLease      member.LeaseLimit `default:"30s" placeholder:"TIME" help:"With --found, as for 'sublet ledger found' (default: ${default})."`
}

func (*kubeTokensCmd) Help() string {
	return "It first makes the CA if there is none, and an operator's identity in --certs."
}

func (c *kubeTokensCmd) Run(ctx context.Context, log *slog.Logger) error {
	clusters, err := c.clusters()
	if err != nil {
		return badInput(err)
	}
	store, err := c.store()
	if err != nil {
		return err
	}
	operator, err := c.operator(store)
	if err != nil {
		return err
	}
	go authority.KeepFresh(ctx, operator, log)
	if len(c.Found) > 0 {
		go c.keepFounding(ctx, operator, log)
	}
	server := &http.Server{
		Addr: c.Listen, Handler: &enrolment.Tokens{Store: store, Namespace: c.Namespace, Home: c.Pool, Clusters: clusters, Log: log},
		ReadTimeout: kubeapi.CallTimeout, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	err = server.ListenAndServeTLS(filepath.Join(c.ServingCerts, pki.CertFile), filepath.Join(c.ServingCerts, pki.KeyFile))
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

func (c *kubeTokensCmd) clusters() (map[string]enrolment.Reviewer, error) {
	home, err := c.connect()
	if err != nil {
		return nil, err
	}
	clusters := map[string]enrolment.Reviewer{c.Pool: home}
	if c.OtherClusters == "" {
		return clusters, nil
	}
	entries, err := os.ReadDir(c.OtherClusters)
	if err != nil {
		return nil, fmt.Errorf("--other-clusters: %w", err)
	}
	for _, entry := range entries {
		pool := entry.Name()
		if pool[0] == '.' { // A mounted Secret has such links.
			continue
		}
		if pool == c.Pool {
			return nil, fmt.Errorf("--other-clusters: %s is this cluster's own pool", pool)
		}
		clusters[pool], err = kubeapi.New(filepath.Join(c.OtherClusters, pool))
		if err != nil {
			return nil, fmt.Errorf("--other-clusters: %s: %w", pool, err)
		}
	}
	return clusters, nil
}

func (c *kubeTokensCmd) store() (*authority.Store, error) {
	if _, err := os.Stat(filepath.Join(c.CADir, authority.File)); !errors.Is(err, fs.ErrNotExist) {
		return authority.Open(c.CADir)
	}
	ca, err := pki.NewCA()
	if err != nil {
		return nil, err
	}
	return authority.Init(c.CADir, ca)
}

// operator keeps an identity that is there, since one name may have only so many certificates, and this may be a crash loop.
func (c *kubeTokensCmd) operator(store *authority.Store) (*pki.Credentials, error) {
	if old, err := c.Credentials(); err == nil && time.Now().Before(old.Certificate().NotAfter) {
		return old, nil
	}
	bundle, err := store.Issue(pki.Request{Identity: pki.Identity{Role: pki.Operator, Name: "kubectl"}})
	if err != nil {
		return nil, err
	}
	bundle.Authority = []byte(c.Authority + "\n")
	if err := bundle.Write(c.Certs.Certs); err != nil {
		return nil, err
	}
	return c.Credentials()
}

func (c *kubeTokensCmd) keepFounding(ctx context.Context, operator *pki.Credentials, log *slog.Logger) {
	for {
		err := c.found(ctx, operator)
		if err == nil || mono.Sleep(ctx, time.Second) != nil {
			return
		}
		log.Warn("the ledger is not founded yet", "cause", err)
	}
}

// found leaves a mark, so that members which have all lost their disks wait for a backup, and don't start a second cluster.
func (c *kubeTokensCmd) found(ctx context.Context, operator *pki.Credentials) error {
	mark := filepath.Join(c.CADir, "founded")
	if _, err := os.Stat(mark); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	ledger, err := member.NewClient(member.ClientOptions{Members: c.Found, Credentials: operator})
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := ledger.Found(ctx, c.MaxLease); err != nil && !errors.Is(err, raftlog.ErrFounded) {
		return err
	}
	return maybe.WriteFile(mark, nil, 0o600)
}
