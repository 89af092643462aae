package apipb

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

// A token is a few numbers joined by dots. The zero value of each kind is the empty string.

// VersionToken writes v as CLUSTER.EPOCH.COUNTER.
func VersionToken(v grant.Version) string {
	if v == (grant.Version{}) {
		return ""
	}
	b := appendPadded(make([]byte, 0, 64), uint64(v.Cluster))
	b = strconv.AppendUint(append(b, '.'), uint64(v.Epoch), 10)
	return string(strconv.AppendUint(append(b, '.'), v.Counter, 10))
}

// ParseVersion reads a VersionToken.
func ParseVersion(field, s string) (grant.Version, error) {
	n, err := parseToken(field, "a grant's version", s, 16, 10, 10)
	return grant.Version{Cluster: grant.ClusterID(n[0]), Epoch: grant.Epoch(n[1]), Counter: n[2]}, err
}

// CursorToken writes c at a fixed width, so that the cursors of one cluster sort as text.
func CursorToken(c grant.Cursor) string {
	if c == (grant.Cursor{}) {
		return ""
	}
	return string(appendPadded(append(appendPadded(make([]byte, 0, 33), uint64(c.Cluster)), '.'), c.Seq))
}

// ParseCursor reads a CursorToken.
func ParseCursor(field, s string) (grant.Cursor, error) {
	n, err := parseToken(field, "a cursor", s, 16, 16)
	return grant.Cursor{Cluster: grant.ClusterID(n[0]), Seq: n[1]}, err
}

// StampToken writes s as ERA.NANOSECONDS.
func StampToken(s api.Stamp) string {
	if s == (api.Stamp{}) {
		return ""
	}
	return fmt.Sprintf("%d.%d", s.Era, uint64(s.At))
}

// ParseStamp reads a StampToken.
func ParseStamp(field, s string) (api.Stamp, error) {
	n, err := parseToken(field, "a stamp", s, 10, 10)
	return api.Stamp{Era: n[0], At: time.Duration(n[1])}, err
}

// SessionToken writes s as POOL/CLUSTER.NUMBER. It is no secret: the caller's certificate is what gives it rights.
func SessionToken(s api.Session) string {
	return fmt.Sprintf("%s/%016x.%d", s.Pool, uint64(s.Cluster), s.Number)
}

// ParseSession reads a SessionToken. There is no empty session.
func ParseSession(field, s string) (api.Session, error) {
	pool, numbers, _ := strings.Cut(s, "/")
	n, err := parseToken(field, "", numbers, 16, 10)
	if err != nil || numbers == "" || CheckName(field, pool) != nil {
		return api.Session{}, invalid(field, "must be a session, as OpenSession returned it")
	}
	return api.Session{Pool: pool, Cluster: grant.ClusterID(n[0]), Number: n[1]}, nil
}

func appendPadded(b []byte, n uint64) []byte {
	for shift := 60; shift >= 0; shift -= 4 {
		b = append(b, "0123456789abcdef"[n>>shift&15])
	}
	return b
}

// parseToken reads one number for each of up to three bases.
func parseToken(field, kind, s string, bases ...int) (n [3]uint64, err error) {
	if s == "" {
		return n, nil
	}
	for i, base := range bases {
		part, rest, more := strings.Cut(s, ".")
		if n[i], err = strconv.ParseUint(part, base, 64); err != nil || more != (i < len(bases)-1) {
			return [3]uint64{}, invalid(field, "must be %s, as a broker sent it", kind)
		}
		s = rest
	}
	return n, nil
}
