package main

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

func reservedAddress(t *testing.T) string {
	address, err := reserve.Address()
	if err != nil {
		t.Fatal(err)
	}
	return address
}

func awaitPage(t *testing.T, url string, code int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if reply, err := http.Get(url); err == nil && reply.Body.Close() == nil && reply.StatusCode == code {
			return
		}
	}
	t.Fatalf("%s never answered %d", url, code)
}

func TestBrokersWaitForTheFoundingAndThenServe(t *testing.T) {
	ca, ledger := pkitest.New(t), reservedAddress(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	exits := make(chan error, 2)
	start := func(name string, flags ...string) (readiness string) {
		local := reservedAddress(t)
		flags = append([]string{"broker", "--certs", ca.Folder(pki.Broker, name), "--members", "a=" + ledger, "--listen", "127.0.0.1:0", "--metrics", local}, flags...)
		go func() { exits <- execute(ctx, flags) }()
		awaitPage(t, "http://"+local+"/readyz", http.StatusServiceUnavailable)
		return "http://" + local + "/readyz"
	}
	both := []string{start("a", "--data", t.TempDir(), "--ledger-listen", ledger), start("b", "--no-member")}
	if err := execute(ctx, []string{"ledger", "found", "--certs", ca.Folder(pki.Operator, "me"), "--members", "a=" + ledger}); err != nil {
		t.Fatal(err)
	}
	for _, url := range both {
		awaitPage(t, url, http.StatusOK)
	}
	stop()
	if err := errors.Join(<-exits, <-exits); err != nil {
		t.Error(err)
	}
}

func TestABrokersBadSettingIsRefusedByName(t *testing.T) {
	ca := pkitest.New(t)
	for want, flags := range map[string][]string{
		"--metrics":   {"--metrics", "no-port"},
		"open files":  {"--max-links", "2147483647"},
		"--max-links": {"--max-links", "0"},
		"--advertise": {"--advertise", "no-port"},
		"certs":       {"--certs", ca.Folder(pki.Viewer, "a")},
	} {
		err := execute(t.Context(), append([]string{
			"broker", "--no-member", "--certs", ca.Folder(pki.Broker, "a"), "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0",
		}, flags...))
		if exit, ok := errors.AsType[exitError](err); !ok || exit.Code != exitBadInput || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v", flags, err)
		}
	}
}
