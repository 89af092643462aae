package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"sublet.example/sublet/internal/pki"
)

func TestACallerThatUsesUpItsRolesAllowanceShutsNoOtherOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, served := newAllowances()[pki.Viewer], map[string]int{}
		call := func(who string) {
			go a.serve(who, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				served[who]++
				<-t.Context().Done()
			}), httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
			synctest.Wait()
		}
		for range 1000 { // Past both the rate and the calls that may wait.
			call("greedy")
		}
		if call("modest"); served["greedy"] != 256 || served["modest"] != 1 {
			t.Errorf("served %v", served)
		}
	})
}
