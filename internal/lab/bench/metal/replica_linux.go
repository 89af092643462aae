package metal

import (
	"encoding/json"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/kit/child"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

const (
	// maxQueued bounds the requests that wait for a replica.
	maxQueued = 1 << 18
	// workingSet is what a request of fixed instructions reads at random.
	workingSet = 8 << 20
	mostInLine = 1000
	idle       = math.MaxInt64
)

// replicaJob is the first line of a replica's input. Each later line is a demand.
type replicaJob struct {
	Style
	Placed  placement
	Group   cgroup.Group
	Origin  mono.Time
	Seed    [2]uint64
	Workers int
	Work    time.Duration
	Memory  int64  // The most that it will be asked to hold.
	Probe   string // An address to answer probes on, or empty.
	Ballast bool   // Its first file after standard error is a socket to its ballast.
}

// demand is what is asked of a replica in the step that ends At. It is sent ahead of time.
type demand struct {
	At     time.Duration
	Cores  float64
	Memory int64 // At the end of the step.
}

// served is what a replica reports, at each step.
type served struct {
	Arrived, Took []time.Duration
	// Through is a time before which every request that arrived has been reported.
	Through time.Duration
	// Released is when the start hook let the replica go, or zero.
	Released time.Duration
}

// replica is a latency-sensitive service under an open-loop load. Arrivals are drawn ahead of time, whatever the
// service is doing. Its workers take them in order, and a request's latency counts from when it was due, so neither
// a stalled service nor a stalled generator can hide a wait.
type replica struct {
	replicaJob
	arrivals chan mono.Time
	serving  []atomic.Int64 // For each worker, when its request is or was due.
	rounds   int            // Of one request, if its instructions are fixed.
	table    []uint64
	released time.Duration // Its load begins then.

	mu   sync.Mutex
	done served
}

func runReplica(input *json.Decoder) error {
	r := &replica{arrivals: make(chan mono.Time, maxQueued)}
	if err := input.Decode(&r.replicaJob); err != nil {
		return err
	}
	var err error
	if r.released, err = r.Placed.enter(r.Group, r.Origin); err != nil {
		return err
	}
	region, err := reserve(r.Memory+hugePage, true) // With small pages, its growth alone would take over a core.
	if err != nil {
		return err
	}
	debug.SetGCPercent(400)
	runtime.GOMAXPROCS(r.Workers + 4)
	if r.FixedInstructions {
		r.calibrate()
	}
	r.serving = make([]atomic.Int64, r.Workers)
	for i := range r.serving {
		go r.serve(&r.serving[i])
	}
	if r.Probe != "" {
		listener, err := net.Listen("tcp", r.Probe)
		if err != nil {
			return err
		}
		go func() { _ = (&http.Server{Handler: r, ReadHeaderTimeout: time.Minute}).Serve(listener) }()
	}
	memory := make(chan demand, mostDemands)
	var ballast *os.File
	if r.Ballast {
		ballast = os.NewFile(3, "ballast")
	}
	go hold(region, child.CPUs()[0], r.Origin, memory, ballast)
	go r.report()
	return r.generate(input, memory)
}

// generate draws Poisson arrivals for each step, until its input ends.
func (r *replica) generate(input *json.Decoder, memory chan<- demand) error {
	random := rand.New(rand.NewPCG(r.Seed[0], r.Seed[1]))
	for {
		var d demand
		if err := input.Decode(&d); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		memory <- d
		gap := float64(r.Work) / d.Cores
		for at := float64(d.At-history.StepLength) + gap*random.ExpFloat64(); at < float64(d.At); at += gap * random.ExpFloat64() {
			if r.released == 0 || time.Duration(at) >= r.released {
				r.arrivals <- r.Origin.Add(time.Duration(at))
			}
		}
	}
}

func (r *replica) serve(serving *atomic.Int64) {
	runtime.LockOSThread()
	for x := uint64(1); ; {
		if len(r.arrivals) == 0 {
			serving.Store(idle)
		}
		due := <-r.arrivals
		serving.Store(int64(due))
		sleepUntil(due)
		if r.FixedInstructions {
			x = r.compute(x, r.rounds)
		} else {
			for until := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) + r.Work; cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) < until; {
				x = churn(x)
			}
		}
		runtime.KeepAlive(x) // Or the compiler drops the work.
		took := mono.Now().Sub(due)
		r.mu.Lock()
		r.done.Arrived, r.done.Took = append(r.done.Arrived, due.Sub(r.Origin)), append(r.done.Took, took)
		r.mu.Unlock()
	}
}

// compute is arithmetic, with reads that each depend on the last.
func (r *replica) compute(x uint64, rounds int) uint64 {
	for range rounds {
		for range 32 {
			x = xorshift(x)
		}
		x += r.table[x%uint64(len(r.table))]
	}
	return x
}

// calibrate finds how many rounds make a request, with every worker busy as they would be under load.
func (r *replica) calibrate() {
	const rounds, tries = 50_000, 21
	r.table = make([]uint64, workingSet/8)
	for i := range r.table {
		r.table[i] = uint64(i)
	}
	took := make([]time.Duration, r.Workers*tries)
	var all sync.WaitGroup
	for mine := range slices.Chunk(took, tries) {
		all.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for i := range mine {
				began := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
				runtime.KeepAlive(r.compute(rand.Uint64(), rounds))
				mine[i] = cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - began
			}
		})
	}
	all.Wait()
	slices.Sort(took)
	r.rounds = int(rounds * r.Work / max(1, took[len(took)/2]))
}

func (r *replica) report() {
	out := json.NewEncoder(os.Stdout)
	for range time.Tick(history.StepLength) {
		through := mono.Now()
		for i := range r.serving {
			through = min(through, mono.Time(r.serving[i].Load()))
		}
		r.mu.Lock()
		done := r.done
		r.done = served{}
		r.mu.Unlock()
		done.Through, done.Released = through.Sub(r.Origin), r.released
		for len(done.Took) > mostInLine { // The reader takes lines of bounded length.
			_ = out.Encode(served{done.Arrived[:mostInLine], done.Took[:mostInLine], -history.Forever, r.released})
			done.Arrived, done.Took = done.Arrived[mostInLine:], done.Took[mostInLine:]
		}
		_ = out.Encode(done) // Without a reader, this process is about to be killed.
	}
}

// ServeHTTP answers a probe when a request that arrived with it would be answered, without adding to the load.
func (r *replica) ServeHTTP(http.ResponseWriter, *http.Request) {
	arrived := int64(mono.Now())
	for {
		for i := range r.serving {
			if r.serving[i].Load() > arrived { // That worker has got past the probe's place in the queue.
				time.Sleep(r.Work)
				return
			}
		}
		time.Sleep(time.Millisecond)
	}
}
