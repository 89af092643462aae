package broker

import (
	"testing"
	"time"
)

func TestHeartbeatsThatAreHeldUpTwiceInARowDoNotPassForASlowPath(t *testing.T) {
	const diedAt, releasedAt = 50 * time.Second, 54 * time.Second
	var path transit
	path.date(12*time.Second, 12*time.Second)
	path.date(13*time.Second, 16*time.Second)
	for sent := 16 * time.Second; sent <= diedAt; sent += time.Second {
		within(t, "when it counts as heard", path.date(sent, releasedAt), diedAt)
	}
}
