package registryauth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/distribution/reference"
)

func named(t *testing.T, image string) reference.Named {
	t.Helper()
	name, err := reference.ParseDockerRef(image)
	if err != nil {
		t.Fatal(err)
	}
	return name
}

func TestTheMostSpecificPatternGivesTheLogin(t *testing.T) {
	patterns := map[string]string{}
	for _, p := range []string{"*.example", "https://a.example", "a.example/team", "a.example:5000", "*.dkr.ecr.*.example", "https://index.docker.io/v1/"} {
		patterns[p] = p
	}
	for image, want := range map[string]string{
		"b.example/work": "*.example", "a.example/work": "https://a.example", "a.example/team/work": "a.example/team", "a.example/teammate": "https://a.example",
		"a.example:5000/work": "a.example:5000", "1.dkr.ecr.eu-west-1.example/work": "*.dkr.ecr.*.example", "alpine": "https://index.docker.io/v1/",
		"b.example:5000/work": "", "c.b.example/work": "", "a.example.org/work": "",
	} {
		if got, _ := Best(patterns, named(t, image)); got != want {
			t.Errorf("%s got the login of %q, want %q", image, got, want)
		}
	}
}

// install writes a provider that runs script, and returns its folder, which has its configuration too.
func install(t *testing.T, script string) string {
	dir := t.TempDir()
	for name, text := range map[string]string{"cloud": "#!/bin/sh\n" + script, "config.yaml": `{kind: CredentialProviderConfig, providers: [
		{name: absent, matchImages: ["*.example"], tokenAttributes: {requireServiceAccount: true}},
		{name: cloud, matchImages: ["*.example"], defaultCacheDuration: 1h, apiVersion: credentialprovider.kubelet.k8s.io/v1,
		 args: [sesame], env: [{name: DIR, value: "` + dir + `"}]}]}`} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestAProviderIsAskedOnlyForItsImagesAndOnlyOnce(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "the store's")
	dir := install(t, `cat >>"$DIR/asked"
		echo '{"kind": "CredentialProviderResponse", "auth": {"*.example": {"username": "me'"$AWS_ACCESS_KEY_ID"'", "password": "'$1'"}}}'`)
	p, err := LoadProviders(dir, dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, image := range []string{"a.example/work:1", "a.example/work:2"} {
		if login, err := p.Login(t.Context(), named(t, image)); login == nil || login.User != "me" || login.Password != "sesame" {
			t.Errorf("%s: got %+v and %v", image, login, err)
		}
	}
	if login, err := p.Login(t.Context(), named(t, "alpine")); login != nil || err != nil {
		t.Errorf("another registry got %+v and %v", login, err)
	}
	const want = `{"kind":"CredentialProviderRequest","apiVersion":"credentialprovider.kubelet.k8s.io/v1","image":"a.example/work"}`
	if asked, _ := os.ReadFile(filepath.Join(dir, "asked")); string(asked) != want {
		t.Errorf("it was asked %s", asked)
	}
}

func TestAProvidersFailureIsNamedWithoutItsOutput(t *testing.T) {
	for script, want := range map[string]string{"echo sesame; exit 3": "cloud: exit status 3", "echo sesame": "no CredentialProviderResponse"} {
		dir := install(t, script)
		p, err := LoadProviders(filepath.Join(dir, "config.yaml"), dir)
		if err == nil {
			_, err = p.Login(t.Context(), named(t, "a.example/work"))
		}
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "sesame") {
			t.Errorf("%s: got %v, want %q", script, err, want)
		}
	}
	if _, err := LoadProviders(install(t, ""), t.TempDir()); err == nil || !strings.Contains(err.Error(), "cloud") {
		t.Errorf("with its program missing, got %v", err)
	}
}
