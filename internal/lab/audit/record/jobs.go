//go:build linux

package record

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strconv"
)

// Form is how a job's tasks are told apart.
type Form string

// The forms.
const (
	Array Form = "array" // By their index alone.
	Lines Form = "lines" // Each has an argument.
	Own   Form = "own"   // Each has an argument, a file and a standard input.
)

// The names of a task's files and streams.
const (
	CommonFile = "common.bin"
	OwnFile    = "own.bin"
	ResultFile = "result.bin"
	Stdin      = "stdin"
	Stdout     = "stdout"
	Stderr     = "stderr"
)

// Plan is a job. It is written before it is sent, and again with its number if it was acknowledged.
type Plan struct {
	Key     string
	Form    Form
	Count   int
	Retries int      `json:",omitempty"`
	After   []uint64 `json:",omitempty"`
	Bulk    bool     `json:",omitempty"` // Its tasks are many, and fit no node. Only their counts are followed.
	Number  uint64   `json:",omitempty"`
}

// TaskKey names a task of a job.
func TaskKey(job string, index int) string { return job + "#" + strconv.Itoa(index) }

// Input is what a task is given.
type Input struct {
	Job, Count, Argument string
	Common, Own, Stdin   []byte
}

// Input returns what the task with an index must be given.
func (p Plan) Input(index int) Input {
	key := TaskKey(p.Key, index)
	in := Input{Job: strconv.FormatUint(p.Number, 10), Count: strconv.Itoa(p.Count), Common: Content(p.Key, CommonFile)}
	if p.Form != Array {
		in.Argument = key + ` "é" $HOME \n`
	}
	if p.Form == Own {
		in.Own, in.Stdin = Content(key, OwnFile), Content(key, Stdin)
	}
	return in
}

// Digest stands for the whole input.
func (in Input) Digest() string {
	return Digest(fmt.Appendln(nil, in.Job, in.Count, in.Argument, Digest(in.Common), Digest(in.Own), Digest(in.Stdin)))
}

// Content returns the bytes of a file or stream that belongs to a job, a task or a container. Their number lies
// round the 64 KiB of one read, or is small, or zero.
func Content(owner, name string) []byte {
	source := rand.NewChaCha8(sha256.Sum256([]byte(owner + " " + name)))
	random := rand.New(source)
	sizes := []int{0, 1, random.IntN(300), random.IntN(5000), random.IntN(5000), 64<<10 - 1 + random.IntN(3), random.IntN(300 << 10)}
	content := make([]byte, sizes[random.IntN(len(sizes))])
	_, _ = source.Read(content) // It never fails.
	return content
}

// Digest stands for some bytes.
func Digest(content []byte) string {
	return fmt.Sprintf("%d:%.12x", len(content), sha256.Sum256(content))
}

// The final states of a job, as the API names them.
const (
	JobSucceeded = "JOB_STATE_SUCCEEDED"
	JobFailed    = "JOB_STATE_FAILED"
	JobCancelled = "JOB_STATE_CANCELLED"
)

// Job is a job as a scheduler showed it, to a call that began at Sent.
type Job struct {
	Sent                                                 Time
	Number                                               uint64
	State                                                string
	Tasks, Queued, Running, Succeeded, Failed, Cancelled int
	Live                                                 int  `json:",omitempty"` // Its tasks that were neither final nor being cancelled.
	ByCancel                                             bool `json:",omitempty"` // The call was one to cancel it.
}

// Final reports whether the job has ended for good.
func (j Job) Final() bool {
	return j.State == JobSucceeded || j.State == JobFailed || j.State == JobCancelled
}

// Fetch is one stream or file of a final task, as its owner read it.
type Fetch struct {
	Key, Container, Name string
	Digest, Error        string `json:",omitempty"`
}

// Turned is a call about a job that failed for good, or for two minutes.
type Turned struct{ Key, Error string }
