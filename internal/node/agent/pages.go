package agent

import (
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
)

// costlyPages holds the most small pages that containers have kept through a collapse, if that is more than placement assumes.
type costlyPages map[container.ID]grant.Bytes

func (c costlyPages) note(k *host.Container) {
	const slight = 128 * grant.MiB
	if !k.Collapsed || k.Phase != host.Live {
		return
	}
	if small := reclaim.PagesOf(k).AsSmall(); small > max(slight, k.Request.Memory/grant.UnknownSmall) {
		c[k.ID] = max(c[k.ID], small)
	}
}

// endOf returns the end of a container that is gone. An exit tells of such pages too, so that a scheduler can learn them with no kill.
func (c costlyPages) endOf(k *host.Container) container.End {
	end := k.End
	if end.Reason == container.Exited {
		end.SmallPages = c[k.ID]
	}
	return end
}
