package registryauth

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/distribution/reference"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/cache"
	configv1 "k8s.io/kubelet/config/v1"
	providerv1 "k8s.io/kubelet/pkg/apis/credentialprovider/v1"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/container"
)

const (
	answerWithin = time.Minute // As under a kubelet.
	maxCached    = 1024
)

// Providers runs a kubelet's image credential providers. It is safe for concurrent use.
type Providers struct {
	binDir  string
	list    []configv1.CredentialProvider
	answers *cache.LRUExpireCache // A *container.Login, which may be nil, for each provider and repository.
	running chan struct{}         // Admits one at a time, so that a burst of starts asks once.
}

// LoadProviders reads a CredentialProviderConfig, or a folder of them, whose programs are in binDir.
func LoadProviders(config, binDir string) (*Providers, error) {
	p := &Providers{binDir: binDir, answers: cache.NewLRUExpireCache(maxCached), running: make(chan struct{}, 1)}
	files := []string{config}
	if entries, err := os.ReadDir(config); err == nil {
		files = nil
		for _, e := range entries {
			if slices.Contains([]string{".json", ".yaml", ".yml"}, filepath.Ext(e.Name())) {
				files = append(files, filepath.Join(config, e.Name()))
			}
		}
	}
	for _, file := range files {
		if err := p.load(file); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
	}
	if len(p.list) == 0 {
		return nil, fmt.Errorf("%s has no provider that works without a service account's token", config)
	}
	return p, nil
}

func (p *Providers) load(file string) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return errors.Unwrap(err)
	}
	var config configv1.CredentialProviderConfig
	if err := yaml.Unmarshal(text, &config); err != nil {
		return err
	} else if config.Kind != "CredentialProviderConfig" {
		return errors.New("its kind is not CredentialProviderConfig")
	}
	for _, provider := range config.Providers {
		if t := provider.TokenAttributes; t != nil && t.RequireServiceAccount != nil && *t.RequireServiceAccount {
			continue // A kubelet passes it over too, for a pod that has none.
		}
		if _, err := exec.LookPath(filepath.Join(p.binDir, provider.Name)); err != nil {
			return err
		}
		p.list = append(p.list, provider)
	}
	return nil
}

// Login returns the login of the first provider that has one for an image, or nil.
func (p *Providers) Login(ctx context.Context, image reference.Named) (*container.Login, error) {
	for i := range p.list {
		provider := &p.list[i]
		if slices.ContainsFunc(provider.MatchImages, func(pattern string) bool { return matches(pattern, image) }) {
			if login, err := p.loginFrom(ctx, provider, image); err != nil {
				return nil, fmt.Errorf("the credential provider %s: %w", provider.Name, err)
			} else if login != nil {
				return login, nil
			}
		}
	}
	return nil, nil
}

func (p *Providers) loginFrom(ctx context.Context, provider *configv1.CredentialProvider, image reference.Named) (*container.Login, error) {
	select {
	case p.running <- struct{}{}:
		defer func() { <-p.running }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	key := provider.Name + " " + image.Name() // The narrowest that a provider can ask for.
	if login, ok := p.answers.Get(key); ok {
		return login.(*container.Login), nil
	}
	response, err := p.ask(ctx, provider, image)
	if err != nil {
		return nil, err
	}
	var login *container.Login
	if auth, ok := Best(response.Auth, image); ok {
		login = &container.Login{User: auth.Username, Password: auth.Password}
	}
	if keep := cmp.Or(response.CacheDuration, provider.DefaultCacheDuration); keep != nil && keep.Duration > 0 {
		p.answers.Add(key, login, keep.Duration)
	}
	return login, nil
}

func (p *Providers) ask(ctx context.Context, provider *configv1.CredentialProvider, image reference.Named) (*providerv1.CredentialProviderResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	request, _ := json.Marshal(providerv1.CredentialProviderRequest{
		TypeMeta: metav1.TypeMeta{APIVersion: provider.APIVersion, Kind: "CredentialProviderRequest"}, Image: image.Name(),
	})
	cmd := exec.CommandContext(ctx, filepath.Join(p.binDir, provider.Name), provider.Args...)
	// The agent's own cloud keys are for its store, and would take the place of the machine's identity.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "AWS_") })
	for _, v := range provider.Env {
		cmd.Env = append(cmd.Env, v.Name+"="+v.Value)
	}
	cmd.Stdin, cmd.Stderr, cmd.WaitDelay = bytes.NewReader(request), os.Stderr, time.Second // An error goes to the submitter, and this must not.
	out, err := cmd.Output()
	if err != nil {
		return nil, err
	}
	response := new(providerv1.CredentialProviderResponse)
	if json.Unmarshal(out, response) != nil || response.Kind != "CredentialProviderResponse" {
		return nil, errors.New("its output is no CredentialProviderResponse")
	}
	return response, nil
}
