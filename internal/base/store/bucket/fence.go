package bucket

import (
	"context"
	"io"
	"net/http"
	"path"
	"time"

	"github.com/minio/minio-go/v7"

	"sublet.example/sublet/mono"
)

// A request may arrive long after it was sent. So the one that makes a checkpoint appear in S3 has a condition: the object is still
// the one that was there before its node last found the checkpoint to be its own.

// plainFor is how long uploads go without, after a server has refused a condition that held.
const plainFor = time.Hour

// fence travels in an upload's context.
type fence struct {
	conditional bool
	tag         string    // Empty if there was no object.
	rest        io.Reader // It is read past its size once all parts are there.
}

type fenceKey struct{}

// fenced runs an upload of r. Any error leaves it to the caller to try again.
func (s *s3) fenced(ctx context.Context, name string, r io.Reader, size int64, upload func(context.Context, io.Reader) error) error {
	f := fence{rest: r}
	if int64(mono.Now()) >= s.plainUntil.Load() {
		tag, err := s.tagOf(ctx, name)
		if err != nil && !isAnswer(err) {
			return err
		}
		f.tag, f.conditional = tag, err == nil
	}
	err := upload(context.WithValue(ctx, fenceKey{}, f), io.LimitReader(r, size))
	if f.conditional && isAnswer(err) {
		if tag, unknown := s.tagOf(ctx, name); unknown == nil && tag == f.tag { // Not every server knows conditions.
			s.plainUntil.Store(int64(mono.Now().Add(plainFor)))
		}
	}
	return err
}

// isAnswer reports whether an error is the server's word.
func isAnswer(err error) bool { return minio.ToErrorResponse(err).StatusCode != 0 }

func (s *s3) tagOf(ctx context.Context, name string) (string, error) {
	info, err := s.client.StatObject(ctx, s.bucket, path.Join(s.prefix, name), minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return "", nil
	}
	return `"` + info.ETag + `"`, err
}

// fencing applies a fence to an upload's last request. The client's own option would put the condition on the first of several.
type fencing struct{ http.RoundTripper }

func (t fencing) RoundTrip(request *http.Request) (*http.Response, error) {
	f, fenced := request.Context().Value(fenceKey{}).(fence)
	inParts := request.URL.Query().Has("uploadId")
	switch {
	case fenced && inParts && request.Method == http.MethodPost:
		if _, err := io.Copy(io.Discard, f.rest); err != nil {
			_ = request.Body.Close()
			return nil, err
		}
	case !fenced || inParts || request.Method != http.MethodPut:
		f.conditional = false
	}
	if f.conditional {
		if request = request.Clone(request.Context()); f.tag == "" {
			request.Header.Set("If-None-Match", "*")
		} else {
			request.Header.Set("If-Match", f.tag)
		}
	}
	return t.RoundTripper.RoundTrip(request)
}
