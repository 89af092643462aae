package tuning

import (
	"fmt"
	"sync"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/tuning/preload"
)

// HugePagesVar is "off" in a container that wants neither huge pages from the start nor the preloaded library. It is "on" in one that
// wants them even if nobody will run it again.
const HugePagesVar = "SUBLET_HUGE_PAGES"

const on, off = "on", "off"

// libraries is by the argument of [preload.Library].
var libraries = sync.OnceValue(func() map[bool][]byte {
	return map[bool][]byte{false: preload.Library(false), true: preload.Library(true)}
})

func (t *Tuning) startHuge(c *Container, m Machine) error {
	choice := c.Env[HugePagesVar]
	if choice == off {
		return nil
	}
	if choice != on && choice != "" {
		return fmt.Errorf("the variable %s must be %s or %s", HugePagesVar, on, off)
	}
	worthIt := c.Request.Memory >= container.LeastForHugePages
	advise := m.HugeOnRequest && (choice == on || worthIt && (m.Reversible || c.Reruns))

	// The library does not see the calls that glibc's own malloc makes.
	malloc := advise && t.offer(c, "GLIBC_TUNABLES", "glibc.malloc.hugetlb=1")
	library := libraries()[advise]
	preloaded := library != nil && t.offer(c, "LD_PRELOAD", preload.Path)
	if preloaded {
		t.Files[preload.Path] = library
	}
	t.MayOutgrow = advise && (malloc || preloaded) && choice != on && !m.Reversible
	return nil
}
