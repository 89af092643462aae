package enrolment

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	authenticationv1 "k8s.io/api/authentication/v1"
	certutil "k8s.io/client-go/util/cert"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
)

// cluster accepts tokens of the form CLUSTER,NAMESPACE:ACCOUNT,POD,NODE.
type cluster string

func (c cluster) ReviewToken(_ context.Context, token, _ string) (user authenticationv1.UserInfo, _ error) {
	parts := strings.Split(token, ",")
	if parts[0] != string(c) {
		return user, kubeapi.ErrBadToken
	}
	user.Username, user.Extra = "system:serviceaccount:"+parts[1], map[string]authenticationv1.ExtraValue{podKey: {parts[2]}, nodeKey: {parts[3]}}
	return user, nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// install starts an authority for the clusters east and west. It returns what gives a pod of a pool that has some token.
func install(t *testing.T) func(pool, token string) *Pod {
	log := slog.New(slog.DiscardHandler)
	ca, err := pki.NewCA()
	must(t, err)
	store, err := authority.Init(t.TempDir(), ca)
	must(t, err)
	server, err := authority.NewServer(authority.Options{Store: store, Brokers: []string{"127.0.0.1:0"}, AskEvery: time.Hour, Log: log})
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	done := make(chan error)
	go func() { done <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { must(t, <-done) })

	chain, key, err := certutil.GenerateSelfSignedCertKey(Host, nil, nil)
	must(t, err)
	pair, err := tls.X509KeyPair(chain, key)
	must(t, err)
	tokens := httptest.NewUnstartedServer(&Tokens{
		Store: store, Namespace: "sublet", Home: "east", Clusters: map[string]Reviewer{"east": cluster("east"), "west": cluster("west")}, Log: log,
	})
	tokens.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	tokens.StartTLS()
	t.Cleanup(tokens.Close)
	return func(pool, token string) *Pod {
		p := &Pod{Proof: t.TempDir(), Tokens: tokens.Listener.Addr().String(), Authority: listener.Addr().String(), Pool: pool, AskWithin: time.Hour, Log: log}
		must(t, os.WriteFile(filepath.Join(p.Proof, "token"), []byte(token), 0o600))
		must(t, os.WriteFile(filepath.Join(p.Proof, pki.CAFile), chain, 0o600))
		return p
	}
}

func enrol(t *testing.T, p *Pod, dir string) *pki.Credentials {
	t.Helper()
	must(t, p.Enrol(t.Context(), dir))
	credentials, err := pki.Load(dir)
	must(t, err)
	return credentials
}

func TestAPodGetsOnlyTheIdentityThatItsTokenProves(t *testing.T) {
	pod := install(t)
	for token, want := range map[string]pki.Identity{
		"west,sublet:sublet-agent,agent-x,web-1":     {Role: pki.Node, Name: "web-1_west", Pools: []string{"west"}},
		"west,sublet:sublet-adapter,adapter-x,web-1": {Role: pki.Scheduler, Name: "adapter-x", Pools: []string{"west"}},
		"east,sublet:sublet-broker,broker-0,web-1":   {Role: pki.Broker, Name: "broker-0"},
	} {
		if got := enrol(t, pod(token[:4], token), t.TempDir()).Identity(); !reflect.DeepEqual(got, want) {
			t.Errorf("%s got %#v", token, got)
		}
	}
	for token, pool := range map[string]string{
		"west,sublet:sublet-broker,broker-0,web-1": "west", "west,sublet:sublet-agent,agent-x,web-1": "east", "east,sublet:sublet-agent,,": "east",
		"east,shop:sublet-agent,agent-x,web-1": "east", "east,sublet:default,shell,web-1": "east", "north,sublet:sublet-agent,agent-x,web-1": "north",
	} {
		if got, err := pod(pool, token).ask(t.Context()); err == nil {
			t.Errorf("%s got a join token as the %s %q of %s", token, got.Role, got.Name, pool)
		}
	}
}

func TestANodeKeepsItsCertificateUnlessThatIsOfAnEarlierInstallation(t *testing.T) {
	const token = "east,sublet:sublet-agent,agent-x,web-1"
	agent, dir := install(t)("east", token), t.TempDir()
	first := enrol(t, agent, dir).Certificate()
	enrol(t, agent, t.TempDir()) // A machine that was wiped has its name back.
	cutOff := *agent
	cutOff.Tokens = "127.0.0.1:0"
	if !enrol(t, agent, dir).Certificate().Equal(first) || !enrol(t, &cutOff, dir).Certificate().Equal(first) {
		t.Error("a new pod has replaced a good certificate")
	}
	if enrol(t, install(t)("east", token), dir).Certificate().Equal(first) {
		t.Error("the certificate of the last installation was kept")
	}
}
