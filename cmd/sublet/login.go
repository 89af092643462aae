package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/distribution/reference"

	"sublet.example/sublet/container"
)

// login returns nil unless there is one for the image's registry. A variable outlasts the command that it was meant for, so
// its login goes only to a registry that is named too.
func (c *specFlags) login() (login *container.Login, _ error) {
	registry, isImage := registryOf(c.Image) // The check of the spec refuses a bad name.
	if c.Login == "" || !isImage {
		return login, nil
	}
	user, password, ok := strings.Cut(c.Login, ":")
	named, _ := registryOf(c.LoginRegistry + "/image")
	switch {
	case !ok:
		return nil, errors.New("--login: must be USER:PASSWORD")
	case named != c.LoginRegistry:
		return nil, errors.New("--login-registry: must be HOST[:PORT], as at the start of an image's name; Docker Hub is docker.io")
	case named == "" && c.Login == os.Getenv("SUBLET_LOGIN"):
		return nil, fmt.Errorf("SUBLET_LOGIN needs SUBLET_LOGIN_REGISTRY, so that no other registry gets it; this image's is %s", registry)
	case named == "" || strings.EqualFold(named, registry):
		login = &container.Login{User: user, Password: password}
	}
	return login, nil
}

func registryOf(image string) (registry string, ok bool) {
	name, err := reference.ParseDockerRef(image)
	if err != nil {
		return "", false
	}
	return reference.Domain(name), true
}
