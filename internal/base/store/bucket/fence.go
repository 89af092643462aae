package bucket

import (
	"context"
	"io"
	"net/http"
	"path"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"sublet.example/sublet/mono"
)

// A request may arrive long after it was sent. So the one that makes a checkpoint appear in S3 has a condition: the object is still
// the one that was there before its node last found the checkpoint to be its own.

// Not every server knows conditions. Uploads go without for plainFor, once refusalsToLift that held were refused and none was taken.
const (
	plainFor       = time.Hour
	refusalsToLift = 2
)

// fence travels in an upload's context.
type fence struct {
	conditional bool
	tag         string       // Empty if there was no object.
	rest        io.Reader    // It is read past its size once all parts are there.
	sent        *atomic.Bool // The request with the condition has gone out.
}

type fenceKey struct{}

// fenced runs an upload of r. Any error leaves it to the caller to try again.
func (s *s3) fenced(ctx context.Context, name string, r io.Reader, size int64, upload func(context.Context, io.Reader) error) (err error) {
	f := fence{conditional: int64(mono.Now()) >= s.plainUntil.Load(), rest: r, sent: new(atomic.Bool)}
	if f.conditional {
		if f.tag, err = s.tagOf(ctx, name); err != nil {
			return err
		}
	}
	switch err = upload(context.WithValue(ctx, fenceKey{}, f), io.LimitReader(r, size)); {
	case !f.sent.Load():
	case err == nil:
		s.refusals.Store(0)
	case mayRefuseCondition(err):
		if tag, unknown := s.tagOf(ctx, name); unknown == nil && tag == f.tag && s.refusals.Add(1) >= refusalsToLift {
			s.plainUntil.Store(int64(mono.Now().Add(plainFor)))
		}
	}
	return err
}

// passing matches the codes of a 400 that blame the link, the keys or the load.
var passing = regexp.MustCompile(`Timeout|Body|Digest|Mismatch|Part|Token|Expired|Throttl|KMS`)

// mayRefuseCondition reports whether a server that does not know conditions could have given an error.
func mayRefuseCondition(err error) bool {
	switch answer := minio.ToErrorResponse(err); answer.StatusCode {
	case http.StatusPreconditionFailed, http.StatusNotImplemented:
		return true
	case http.StatusBadRequest:
		return !passing.MatchString(answer.Code)
	}
	return false
}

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
		f.sent.Store(true)
		if request = request.Clone(request.Context()); f.tag == "" {
			request.Header.Set("If-None-Match", "*")
		} else {
			request.Header.Set("If-Match", f.tag)
		}
	}
	return t.RoundTripper.RoundTrip(request)
}
