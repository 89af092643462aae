package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

func TestRunSubmitsNothingToASchedulerThatCantStream(t *testing.T) {
	ca := pkitest.New(t)
	old := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "Submit") {
			t.Error("the task was submitted")
		}
		http.NotFound(w, r)
	}))
	old.Listener = tls.NewListener(old.Listener, ca.Credentials(pki.Scheduler, "old", "default").ServerTLS())
	old.Start()
	defer old.Close()
	open, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer open.Close()
	defer writer.Close()
	err = execute(t.Context(), []string{
		"run", "--certs", ca.Folder(pki.Submitter, "team"), "--scheduler", old.Listener.Addr().String(), "--stdin", fmt.Sprint("/dev/fd/", open.Fd()), "--", "wc",
	})
	if exitCode(err) != exitNotRun || !strings.Contains(fmt.Sprint(err), "too old") {
		t.Error(err)
	}
}

// Ctrl-C reaches the pipe's writer too, whose death may be seen before the signal is.
func TestTheEndOfAPipeIsWithheldIfAnInterruptFollows(t *testing.T) {
	for interruptAfter, want := range map[time.Duration]error{signalLag / 2: errInputInterrupted, time.Hour: nil} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), interruptAfter)
			defer cancel()
			if got, err := io.ReadAll(lateEnd{ctx, strings.NewReader("cut")}); string(got) != "cut" || !errors.Is(err, want) {
				t.Errorf("with an interrupt after %v: %q, %v", interruptAfter, got, err)
			}
		})
	}
}
