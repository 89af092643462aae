// Package release says which version of Sublet this is.
package release

import "runtime/debug"

// Number is the release that this source is, or leads up to. The changelog's first heading must agree, since the
// Debian package takes its version from there.
const Number = "0.6.0"

// Version is Number, with the commit if the go command stamped one on this program.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return Number + "+" + setting.Value[:min(7, len(setting.Value))]
			}
		}
	}
	return Number
}
