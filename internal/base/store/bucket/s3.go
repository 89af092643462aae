package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"sublet.example/sublet/internal/base/store"
)

type s3 struct {
	client         minio.Core
	once           *minio.Client // It repeats no request.
	bucket, prefix string
	keys           *credentials.Credentials
	plainUntil     atomic.Int64 // A mono.Time, until which uploads have no condition.
	refusals       atomic.Int64 // Of conditions that held, since one was last taken.
}

const partSize = 16 << 20

func openS3(u *url.URL) (*s3, error) {
	query := u.Query()
	for key := range query {
		if key != "endpoint" && key != "region" && key != "credentials" {
			return nil, fmt.Errorf("%q is not one of endpoint, region and credentials", key)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	switch {
	case u.User != nil:
		return nil, errors.New("keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, not in the address")
	case u.Host == "":
		return nil, errors.New("it names no bucket")
	case err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http":
		return nil, errors.New("its endpoint must start with https:// or http://")
	}
	var keys *credentials.Credentials
	switch query.Get("credentials") {
	case "":
		keys = credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	case "role":
		keys = credentials.NewIAM("")
	default:
		return nil, errors.New("credentials must be role, or be left out")
	}
	plain, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	connect := func(tries int) (*minio.Client, error) {
		return minio.New(endpoint.Host, &minio.Options{
			Creds: keys, Secure: endpoint.Scheme == "https", Region: query.Get("region"), Transport: fencing{plain}, MaxRetries: tries,
		})
	}
	client, unmade := connect(3)
	once, err := connect(1)
	return &s3{client: minio.Core{Client: client}, once: once, bucket: u.Host, prefix: strings.Trim(u.Path, "/"), keys: keys}, cmp.Or(unmade, err)
}

// explain adds to a refusal what the server can't know: that the client found no keys, and went on without.
func (s *s3) explain(err error) error {
	if minio.ToErrorResponse(err).Code != minio.AccessDenied {
		return err
	}
	if keys, _ := s.keys.GetWithContext(nil); keys.AccessKeyID == "" {
		return fmt.Errorf("%w, and no keys were found: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE", err)
	}
	return err
}

func (s *s3) put(ctx context.Context, name string, r io.Reader, size int64, moved func()) error {
	upload := func(ctx context.Context, r io.Reader) error {
		_, err := s.client.Client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), r, size, minio.PutObjectOptions{NumThreads: 1, Progress: progress(moved)})
		return err
	}
	if store.IsArchive(name) {
		return s.explain(s.fenced(ctx, name, r, size, upload))
	}
	return s.explain(upload(ctx, r))
}

func (s *s3) get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if length > 0 {
		if err := options.SetRange(offset, offset+length-1); err != nil {
			return nil, err
		}
	}
	body, _, _, err := s.client.GetObject(ctx, s.bucket, path.Join(s.prefix, name), options)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	}
	return body, s.explain(err)
}

// delete is sent once. If only its answer was lost, a second would remove what has been put there since.
func (s *s3) delete(ctx context.Context, name string) error {
	return s.explain(s.once.RemoveObject(ctx, s.bucket, path.Join(s.prefix, name), minio.RemoveObjectOptions{}))
}
