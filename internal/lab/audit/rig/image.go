//go:build linux

package rig

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/internal/lab/audit/site"
)

// serveImage runs a registry on loopback, with one image that holds only the audit's program, and returns the image's name.
func serveImage(ctx context.Context, records string) (string, error) {
	program, err := os.ReadFile(site.Program(records))
	if err != nil {
		return "", err
	}
	var layer bytes.Buffer
	archive := tar.NewWriter(&layer)
	err = archive.WriteHeader(&tar.Header{Name: site.ProgramInImage[1:], Mode: 0o755, Size: int64(len(program))})
	if _, wrote := archive.Write(program); errors.Join(err, wrote, archive.Close()) != nil {
		return "", errors.Join(err, wrote)
	}

	blobs := map[string][]byte{}
	add := func(kind string, content []byte) oci.Descriptor {
		blobs[digest.FromBytes(content).String()] = content
		return oci.Descriptor{MediaType: kind, Digest: digest.FromBytes(content), Size: int64(len(content))}
	}
	encode := func(v any) []byte { text, _ := json.Marshal(v); return text } // They have only plain fields.
	files := add(oci.MediaTypeImageLayer, layer.Bytes())
	config := oci.Image{Platform: oci.Platform{OS: "linux", Architecture: runtime.GOARCH}, RootFS: oci.RootFS{Type: "layers", DiffIDs: []digest.Digest{files.Digest}}}
	manifest := encode(oci.Manifest{Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: oci.MediaTypeImageManifest,
		Config: add(oci.MediaTypeImageConfig, encode(config)), Layers: []oci.Descriptor{files}})
	add(oci.MediaTypeImageManifest, manifest)
	blobs["latest"] = manifest

	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		blob, found := blobs[path.Base(r.URL.Path)]
		if !found {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", oci.MediaTypeImageManifest)
		w.Header().Set("Content-Length", strconv.Itoa(len(blob)))
		w.Header().Set("Docker-Content-Digest", digest.FromBytes(blob).String())
		_, _ = w.Write(blob) // The node may have lost power.
	}))
	context.AfterFunc(ctx, server.Close)
	return server.Listener.Addr().String() + "/audit:latest", nil
}

// addContainerd gives a node a containerd that shares no socket or folder with any other, and returns the agent's flags for it.
func (c *cluster) addContainerd(node string) ([]string, error) {
	name := "containerd-" + node
	dir := filepath.Join(c.Dir, name)
	c.add(name, "containerd", "--config", dir+"/config.toml")
	c.runtimes = append(c.runtimes, name)
	config := fmt.Sprintf(`version = 2
root = "%[1]s"
state = "%[1]s/state"
grpc.address = "%[1]s/socket"
disabled_plugins = ["io.containerd.grpc.v1.cri", "io.containerd.internal.v1.opt", "io.containerd.snapshotter.v1.aufs", "io.containerd.nri.v1.nri"]
`, dir)
	return []string{"--containerd", dir + "/socket", "--image-dir", dir},
		errors.Join(os.Mkdir(dir, 0o755), os.WriteFile(dir+"/config.toml", []byte(config), 0o600))
}
