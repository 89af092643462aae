package programs

import (
	"embed"
	"iter"
	"math/rand/v2"
	"os"
	"slices"

	"sublet.example/sublet/grant"
)

//go:embed scripts
var scripts embed.FS

// task is one kind of batch work. Its script finds its programs on the PATH, its input in $IN and this package's scripts in
// $SCRIPTS. It may write in $TMPDIR, and send to $SINK.
type task struct {
	needs  []string
	cores  float64
	memory grant.Bytes // Zero for one that holds about $HEAP MiB.
	script string
}

// tasks each take several seconds. Those that request two cores start as many threads as they do by default.
var tasks = map[string]task{
	"xz":       {[]string{"xz"}, 1, 256 * grant.MiB, `head -c 4M "$IN" | xz -T1 -6 >/dev/null`},
	"zstd":     {[]string{"zstd"}, 1, 256 * grant.MiB, `head -c 5M "$IN" | zstd -q --single-thread -17 >/dev/null`},
	"sort":     {[]string{"sort"}, 1, grant.GiB, `cat "$IN" "$IN" "$IN" "$IN" "$IN" "$IN" | sort --parallel=1 -S 800M >/dev/null`},
	"ffmpeg":   {[]string{"ffmpeg"}, 2, grant.GiB, `ffmpeg -nostdin -v error -f lavfi -i testsrc2=size=1280x720:duration=10 -c:v libx264 -f null -`},
	"go-build": {[]string{"go"}, 2, grant.GiB, `mkdir -p .config/go/telemetry && echo off >.config/go/telemetry/mode && CGO_ENABLED=0 GOTOOLCHAIN=local go build strings`},
	"writer":   {[]string{"dd"}, 0.5, 512 * grant.MiB, `for _ in 1 2 3 4; do dd if=/dev/zero of=out bs=1M count=256 conv=fsync status=none || exit; done`},
	"sender":   {[]string{"python3"}, 1, 256 * grant.MiB, `python3 "$SCRIPTS/sender.py" "$SINK"`},
	// A line costs sort about 100 bytes, so this heap is about 4 GiB.
	"big-sort": {[]string{"sort", "seq"}, 1, 5 * grant.GiB, `seq -f '%090.0f' 28000000 | sort -r --parallel=1 -S 4500M >/dev/null`},
	"node":     {[]string{"node"}, 1, 0, `node --max-old-space-size=$((HEAP * 5 / 4)) "$SCRIPTS/heap.js" $HEAP`},
	"python":   {[]string{"python3"}, 2, 0, `python3 "$SCRIPTS/pool.py" $HEAP`},
	"java":     {[]string{"java"}, 2, 0, `java -XX:-UsePerfData -Xmx${HEAP}m "$SCRIPTS/Heap.java" $HEAP`},
	"duckdb":   {[]string{"duckdb"}, 2, 0, `duckdb -no-init -bail <"$SCRIPTS/groups.sql" >/dev/null`},
}

// request returns what a task of a kind requests.
func (o *Options) request(kind string) grant.Resources {
	t := tasks[kind]
	if t.memory == 0 {
		t.memory = o.Heap*3/2 + 256*grant.MiB
	}
	return grant.Resources{CPU: grant.MilliCPU(t.cores * o.Requests * float64(grant.Core)), Memory: t.memory}
}

// deck returns one to three cards for each kind of task, as the seed has it, and the source that then shuffles them.
func (o *Options) deck() (cards []string, random *rand.Rand) {
	random = rand.New(rand.NewPCG(o.Seed, 0))
	for _, kind := range o.Batch {
		cards = append(cards, slices.Repeat([]string{kind}, 1+random.IntN(3))...)
	}
	return cards, random
}

// backlog yields kinds of task without end, by dealing the deck over and over.
func (o *Options) backlog() iter.Seq[string] {
	return func(yield func(string) bool) {
		deck, random := o.deck()
		for {
			for _, card := range random.Perm(len(deck)) {
				if !yield(deck[card]) {
					return
				}
			}
		}
	}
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
