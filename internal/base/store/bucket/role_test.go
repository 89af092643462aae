package bucket

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

func TestARolesKeysNeedNotComeInTheFormOfS3(t *testing.T) {
	for _, name := range []string{"WEB_IDENTITY_TOKEN_FILE", "CONTAINER_CREDENTIALS_RELATIVE_URI", "CONTAINER_CREDENTIALS_FULL_URI"} {
		t.Setenv("AWS_"+name, "")
	}
	answers := map[string]string{"token": "t", "security-credentials": "batch", "batch": `{"Code": "Success", "AccessKeyId": "id"}`}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, answers[path.Base(r.URL.Path)])
	}))
	defer server.Close()
	network := server.Client().Transport
	provider := role(network)
	provider.Endpoint = server.URL
	keys, err := provider.RetrieveWithCredContext(&credentials.CredContext{Client: &http.Client{Transport: replies{network}}}) // As the bucket's client asks.
	if err != nil || keys.AccessKeyID != "id" {
		t.Errorf("%q, %v", keys.AccessKeyID, err)
	}
}
