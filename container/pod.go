package container

import "strings"

// MaxPodUID bounds [Spec.PodUID], in bytes. Kubernetes' own have 36.
const MaxPodUID = 64

// IsPodUID reports whether uid can be a [Spec.PodUID]. A node puts it in the names of files, cgroups and systemd units.
func IsPodUID(uid string) bool {
	return uid != "" && len(uid) <= MaxPodUID && strings.Trim(uid, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
}
