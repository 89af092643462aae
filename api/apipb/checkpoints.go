package apipb

import (
	"sublet.example/sublet/container"
)

// MaxCheckpointKeys bounds one DeleteCheckpoints call.
const MaxCheckpointKeys = 256

// CheckCheckpointKeys checks the keys of a DeleteCheckpoints call.
func CheckCheckpointKeys(keys []string) error {
	if len(keys) > MaxCheckpointKeys {
		return invalid("keys", "has %d, and the limit is %d", len(keys), MaxCheckpointKeys)
	}
	for i, key := range keys {
		if err := CheckID(index("keys", i), container.ID(key)); err != nil {
			return err
		}
	}
	return nil
}
