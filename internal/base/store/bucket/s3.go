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

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/semaphore"
)

type s3 struct {
	client         minio.Core
	bucket, prefix string
	large          *semaphore.Weighted // Each object that goes in parts takes a buffer of that size.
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
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: keys, Secure: endpoint.Scheme == "https", Region: query.Get("region"), MaxRetries: 3})
	return &s3{minio.Core{Client: client}, u.Host, strings.Trim(u.Path, "/"), semaphore.NewWeighted(2)}, err
}

func (s *s3) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	if size >= partSize {
		if err := s.large.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.large.Release(1)
	}
	_, err := s.client.Client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), r, size, minio.PutObjectOptions{NumThreads: 1})
	return err
}

func (s *s3) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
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
	return body, err
}

func (s *s3) Delete(ctx context.Context, name string) error {
	return s.client.RemoveObject(ctx, s.bucket, path.Join(s.prefix, name), minio.RemoveObjectOptions{})
}
