package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/base/egress"
)

type s3 struct {
	client         *minio.Core
	bucket, prefix string
	keys           *credentials.Credentials
}

const (
	partSize = 16 << 20
	maxParts = 10_000 // Amazon's limit.
	// quickTries is how often the client sends a request that fails for a passing reason, within about a second.
	quickTries = 4
)

// openS3 takes a nil transport for the network.
func openS3(u *url.URL, transport http.RoundTripper) (*s3, error) {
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
	case strings.Trim(endpoint.Path, "/") != "":
		return nil, errors.New("its endpoint can't have a path; the bucket and the prefix go in s3://BUCKET/PREFIX")
	}
	if transport == nil {
		network, err := minio.DefaultTransport(endpoint.Scheme == "https")
		if err != nil {
			return nil, err
		}
		network.DialContext = egress.Yielding(network.DialContext) // What a node uploads is batch's.
		network.ResponseHeaderTimeout, transport = 0, network      // The watch bounds silence.
	}
	var keys *credentials.Credentials
	switch query.Get("credentials") {
	case "":
		keys = credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	case "role":
		keys = credentials.New(role(transport))
	default:
		return nil, errors.New("credentials must be role, or be left out")
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Region: query.Get("region"), Transport: replies{transport}, MaxRetries: quickTries,
	})
	return &s3{client: client, bucket: u.Host, prefix: strings.Trim(u.Path, "/"), keys: keys}, err
}

// role asks for keys with a client of its own. It would otherwise use the bucket's, which takes only replies in S3's form.
func role(transport http.RoundTripper) *credentials.IAM {
	return &credentials.IAM{Client: &http.Client{
		Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// explain says what the client leaves out of an error, such as that it found no keys, and went on without.
func (s *s3) explain(err error) error {
	switch reply := minio.ToErrorResponse(err); {
	case reply.StatusCode == http.StatusNotFound && !fromTheStore(reply): // The client's words for it would be wrong.
		return errStrayNotFound
	case reply.Code != minio.AccessDenied:
		return err
	}
	if keys, _ := s.keys.GetWithContext(nil); keys.AccessKeyID == "" {
		return fmt.Errorf("%w, and no keys were found: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE", err)
	}
	return err
}

func (s *s3) key(name string) string { return path.Join(s.prefix, name) }

// put holds each request's body in memory, so that it can be sent again. PutObject's own upload in parts would begin anew
// after one part that failed, and sends any object to Google in one request.
func (s *s3) put(ctx context.Context, name string, r io.Reader, size int64) error {
	if size > partSize {
		return s.explain(s.putInParts(ctx, s.key(name), r, size))
	}
	body := make([]byte, size)
	if err := fill(body, r); err != nil {
		return err
	}
	return s.explain(insist(ctx, func() error {
		_, err := s.client.PutObject(ctx, s.bucket, s.key(name), sending(ctx, body), size, "", "", minio.PutObjectOptions{})
		return err
	}))
}

func (s *s3) putInParts(ctx context.Context, key string, r io.Reader, size int64) (err error) {
	var upload string
	err = insist(ctx, func() (err error) {
		upload, err = s.client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil { // S3 charges for the parts until then. It needs s3:AbortMultipartUpload.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
			defer cancel()
			_ = s.client.AbortMultipartUpload(ctx, s.bucket, key, upload)
		}
	}()
	parts, err := s.sendParts(ctx, key, upload, r, size)
	if err != nil {
		return err
	}
	defer excuseSilence(ctx)()
	return insist(ctx, func() error {
		_, err := s.client.CompleteMultipartUpload(ctx, s.bucket, key, upload, parts, minio.PutObjectOptions{})
		return err
	})
}

// sendParts fills one buffer while it sends the other. Together they hold partSize.
func (s *s3) sendParts(ctx context.Context, key, upload string, r io.Reader, size int64) ([]minio.CompletePart, error) {
	each := max(partSize/2, size/maxParts+1)
	buffers, parts := [...][]byte{make([]byte, each), make([]byte, each)}, make([]minio.CompletePart, (size+each-1)/each)
	var last errgroup.Group
	for i := range parts {
		body := buffers[i%2][:min(each, size-int64(i)*each)]
		unread := fill(body, r)
		if err := last.Wait(); err != nil || unread != nil {
			return nil, cmp.Or(err, unread)
		}
		last.Go(func() error {
			return insist(ctx, func() error {
				part, err := s.client.PutObjectPart(ctx, s.bucket, key, upload, i+1, sending(ctx, body), int64(len(body)), minio.PutObjectPartOptions{})
				parts[i] = minio.CompletePart{PartNumber: i + 1, ETag: part.ETag}
				return err
			})
		})
	}
	return parts, last.Wait()
}

func fill(body []byte, r io.Reader) error {
	_, err := io.ReadFull(r, body)
	return err
}

// sending can seek, without which the client sends a body only once.
func sending(ctx context.Context, body []byte) io.ReadSeeker {
	r := bytes.NewReader(body)
	return struct {
		io.Reader
		io.Seeker
	}{moving(ctx, r), r}
}

// get takes an object for missing only on the store's own word. The client gives NoSuchKey for any 404 that has no XML in it, such
// as a proxy's. Yet some proxies strip the store's XML, and Amazon answers 403 if s3:ListBucket is limited to a prefix. So a listing decides those.
func (s *s3) get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if length > 0 {
		if err := options.SetRange(offset, offset+length-1); err != nil {
			return nil, err
		}
	}
	var body io.ReadCloser
	err := insist(ctx, func() (err error) {
		body, _, _, err = s.client.GetObject(ctx, s.bucket, s.key(name), options)
		switch reply := minio.ToErrorResponse(err); {
		case reply.Code == minio.NoSuchKey && fromTheStore(reply):
			return fs.ErrNotExist
		case reply.Code == minio.InvalidRange && fromTheStore(reply): // The object ends before the offset.
			body = http.NoBody
			return nil
		case reply.Code != minio.NoSuchKey && reply.Code != minio.AccessDenied:
			return err
		}
		if keys, unlisted := s.keysFrom(ctx, s.key(name)); unlisted == nil && !slices.Contains(keys, s.key(name)) {
			return fs.ErrNotExist
		}
		return err
	})
	return body, s.explain(err)
}

// delete takes what S3 servers send for success: Amazon 204, some 200, and Google 404 if the object is missing.
// A proxy's 404 passes too. That can only leave garbage, which the deletion of a checkpoint looks for afterwards.
func (s *s3) delete(ctx context.Context, name string) error {
	return s.explain(insist(ctx, func() error {
		err := s.client.RemoveObject(ctx, s.bucket, s.key(name), minio.RemoveObjectOptions{})
		if reply := minio.ToErrorResponse(err); reply.Code == minio.NoSuchKey || reply.StatusCode/100 == http.StatusOK/100 && !fromTheStore(reply) {
			return nil
		}
		return err
	}))
}

func (s *s3) list(ctx context.Context, dir string) ([]string, error) {
	var keys []string
	err := insist(ctx, func() (err error) {
		keys, err = s.keysFrom(ctx, s.key(dir)+"/")
		return err
	})
	var names []string
	for _, key := range keys {
		if key != s.key(dir)+"/" { // The folder itself, which some servers and tools keep as an object.
			names = append(names, path.Base(key))
		}
	}
	return names, s.explain(err)
}

func (s *s3) keysFrom(ctx context.Context, prefix string) (keys []string, _ error) {
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix, FetchOwner: new(false)}) {
		if object.Err != nil {
			return nil, object.Err
		}
		keys = append(keys, object.Key)
	}
	return keys, ctx.Err() // The client ends a listing early, with no error, once ctx has ended.
}
