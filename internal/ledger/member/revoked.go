package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"sublet.example/sublet/internal/base/durable"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki"
)

const revokedFile = "revoked.json"

// revocations keeps the newest list that a member has applied. A member that starts applies no entry until there is a
// leader, and meanwhile takes an operator's commands.
type revocations struct {
	dir         string
	credentials *pki.Credentials
	log         *slog.Logger
	newest      ledger.Revoked
}

func loadRevocations(o Options) (*revocations, error) {
	r := &revocations{dir: o.Dir, credentials: o.Credentials, log: o.Logger}
	text, err := os.ReadFile(filepath.Join(r.dir, revokedFile))
	if err == nil {
		err = json.Unmarshal(text, &r.newest)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s in %s, which the member writes again if you remove it: %w", revokedFile, r.dir, err)
	}
	r.credentials.SetRevoked(pki.FromDisk, r.newest.Serials)
	return r, nil
}

// follow keeps the saved list in force beside the older ones that a snapshot and the log's replay bring.
func (r *revocations) follow(list ledger.Revoked) {
	if r.credentials.SetRevoked(pki.FromMember, list.Serials); list.Version <= r.newest.Version {
		return
	}
	r.newest = list
	r.credentials.SetRevoked(pki.FromDisk, nil)
	text, _ := json.Marshal(r.newest) // It holds only numbers and text.
	if err := durable.WriteFile(filepath.Join(r.dir, revokedFile), text, 0o600); err != nil {
		r.log.Warn("can't save the revoked certificates", "cause", err)
	}
}
