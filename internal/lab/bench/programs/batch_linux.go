package programs

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// task is one kind of batch work. Its script finds its programs on the PATH and its input in $IN, and may write in $TMPDIR.
type task struct {
	needs   []string
	request grant.Resources
	script  string
}

func size(cores float64, memory grant.Bytes) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cores * float64(grant.Core)), Memory: memory}
}

// tasks each take several seconds. Those that request two cores start as many threads as they do by default.
var tasks = map[string]task{
	"xz":   {[]string{"xz"}, size(1, 256*grant.MiB), `head -c 6M "$IN" | xz -T1 -6 >/dev/null`},
	"zstd": {[]string{"zstd"}, size(1, 256*grant.MiB), `head -c 8M "$IN" | zstd -q --single-thread -17 >/dev/null`},
	"sort": {[]string{"sort"}, size(1, grant.GiB), `cat "$IN" "$IN" "$IN" "$IN" "$IN" "$IN" | sort --parallel=1 -S 800M >/dev/null`},
	"ffmpeg": {[]string{"ffmpeg"}, size(2, grant.GiB),
		`ffmpeg -nostdin -v error -f lavfi -i testsrc2=size=1280x720:duration=20 -c:v libx264 -f null -`},
	"go-build": {[]string{"go"}, size(2, grant.GiB), `cd "$TMPDIR" && GOCACHE="$TMPDIR/cache" HOME="$TMPDIR" CGO_ENABLED=0 go build strings`},
	"writer":   {[]string{"dd"}, size(0.5, 512*grant.MiB), `for _ in 1 2 3 4; do dd if=/dev/zero of="$TMPDIR/out" bs=1M count=256 conv=fsync status=none || exit; done`},
	// A line costs sort about 100 bytes, so this heap is about 4 GiB.
	"big-sort": {[]string{"sort", "seq"}, size(1, 5*grant.GiB), `seq -f '%090.0f' 28000000 | sort -r --parallel=1 -S 4500M >/dev/null`},
}

const inputSize = 32 << 20

// writeProse writes lines of made-up words, which compress about as well as text does. They are always the same.
func writeProse(path string, size int) error {
	random := rand.New(rand.NewPCG(1, 1))
	words := make([][]byte, 20_000)
	for i := range words {
		for range 2 + random.IntN(8) {
			words[i] = append(words[i], byte('a'+random.IntN(26)))
		}
	}
	common := rand.NewZipf(random, 1.1, 2, uint64(len(words)-1))
	text := make([]byte, 0, size+16)
	for len(text) < size {
		text = append(append(text, words[common.Uint64()]...), "         \n"[random.IntN(10)])
	}
	return os.WriteFile(path, text, 0o644)
}

// journal is the file in which each task that finishes says when it ran, and its CPU time in hundredths of a second.
func (r *rig) journal() string { return filepath.Join(r.shared, "journal") }

// spec returns the nth task of the backlog.
func (r *rig) spec(n int) *container.Spec {
	kind := r.opts.Batch[n%len(r.opts.Batch)]
	script := fmt.Sprintf(`export TMPDIR="$(mktemp -d)"; read from _ </proc/uptime
(%[2]s) && read to _ </proc/uptime && read stat </proc/self/stat && set -- $stat &&
echo "%[1]s $from $to $((${16} + ${17}))" >>"$JOURNAL"; code=$?; rm -rf "$TMPDIR"; exit $code`, kind, tasks[kind].script)
	request := tasks[kind].request
	request.CPU = request.Scale(r.opts.Requests).CPU
	return &container.Spec{
		Command: []string{"/bin/sh", "-c", script}, Request: request, Labels: map[string]string{"kind": kind},
		Env: map[string]string{"PATH": os.Getenv("PATH"), "LC_ALL": "C", "IN": filepath.Join(r.shared, "input"), "JOURNAL": r.journal()},
	}
}

// clearJournal lets any user's task write to it.
func (r *rig) clearJournal() error {
	return cmp.Or(os.WriteFile(r.journal(), nil, 0o666), os.Chmod(r.journal(), 0o666))
}

// readJournal returns the tasks that finished. origin is the time since boot at which the run began.
func (r *rig) readJournal(origin time.Duration) (finished []finish, err error) {
	text, err := os.ReadFile(r.journal())
	for lines := bufio.NewScanner(bytes.NewReader(text)); err == nil && lines.Scan(); {
		var kind string
		var from, to float64
		var ticks int64
		if _, err := fmt.Fscan(strings.NewReader(lines.Text()), &kind, &from, &to, &ticks); err != nil {
			return nil, fmt.Errorf("%s has the line %q: %w", r.journal(), lines.Text(), err)
		}
		since := func(uptime float64) time.Duration { return time.Duration(uptime*float64(time.Second)) - origin }
		finished = append(finished, finish{from: since(from), to: since(to), cpu: time.Duration(ticks) * time.Second / 100, kind: kind})
	}
	return finished, err
}

// runTask runs the nth task of the backlog to its end in a cgroup, with no container.
func (r *rig) runTask(in string, n int) error {
	spec := r.spec(n)
	command := []string{"env", "TMPDIR=" + r.shared}
	for key, value := range spec.Env {
		command = append(command, key+"="+value)
	}
	// As under Sublet, the kernel kills batch first.
	return r.finish(r.node.Parent.Child(in), "batch", append(append(command, "choom", "-n", "1000", "--"), spec.Command...)...)
}

// worth is the median of a kind of task's CPU times on the empty node, less the first, which warmed the caches.
func (r *rig) worth(kind string) time.Duration {
	times := r.valued[kind]
	times = slices.Sorted(slices.Values(times[min(1, len(times)-1):]))
	return (times[(len(times)-1)/2] + times[len(times)/2]) / 2
}

// value runs each kind of task on the empty node. It is done between the runs as well, since a machine's speed drifts.
func (r *rig) value() error {
	const name = "valued"
	group := r.node.Parent.Child(name)
	if err := cmp.Or(group.Make(), r.clearJournal()); err != nil {
		return err
	}
	defer group.Remove() //nolint:errcheck // The sweep at the end tries again.
	meter, err := group.Meter()
	if err != nil {
		return err
	}
	defer meter.Close()
	for n, kind := range r.opts.Batch {
		from, fromErr := meter.CPU()
		runErr := r.runTask(name, n)
		to, toErr := meter.CPU()
		if err := cmp.Or(fromErr, runErr, toErr); err != nil {
			return err
		}
		r.valued[kind] = append(r.valued[kind], to-from)
	}
	return nil
}
