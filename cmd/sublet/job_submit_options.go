package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// jobOptionFlags say when a job's tasks run, and what follows a failure.
type jobOptionFlags struct {
	MaxRunning *uint32        `env:"-" placeholder:"N" help:"Run at most this many of its tasks at once."`
	Together   bool           `env:"-" help:"Start no task until there is room for all. If one is gone for a minute, stop the others and start all again."`
	Retries    uint32         `env:"-" placeholder:"N" help:"Run a task up to this many more times if it exits with a code other than 0."`
	RetryDelay *time.Duration `env:"-" placeholder:"DURATION" help:"Wait this long before a task's first retry, and twice as long before each further one (default: 1s)."`
	MaxMemory  string         `env:"-" placeholder:"SIZE" help:"Run a task that passes its --memory again with twice as much, up to this."`
	After      []uint64       `env:"-" placeholder:"JOB" help:"Start once these jobs have succeeded. If one does not, this one is cancelled until that one is retried."`
	AfterAny   []uint64       `env:"-" placeholder:"JOB" help:"Start once these jobs have ended, in any way."`
	FinishBy   *string        `env:"-" placeholder:"WHEN" help:"When it should be done: 07:00, a date, or a duration such as 90m. It and the jobs that it waits for go ahead of the team's work that is due later."`
}

func (c *jobSubmitCmd) addTo(m *pb.SubmitJobRequest) (err error) {
	m.Retries, m.After, m.AfterAny, m.Together = c.Retries, c.After, c.AfterAny, c.Together
	if c.MaxRunning != nil {
		if *c.MaxRunning == 0 {
			return errors.New("--max-running: must be at least 1")
		}
		m.MaxRunning = *c.MaxRunning
	}
	if c.RetryDelay != nil {
		m.RetryDelay = durationpb.New(*c.RetryDelay)
	}
	if c.FinishBy != nil {
		at, err := finishBy(*c.FinishBy, time.Now(), c.Key != "")
		if err != nil {
			return err
		}
		m.FinishBy = timestamppb.New(at)
	}
	m.MaxMemoryBytes, err = optionalBytes("--max-memory", c.MaxMemory)
	return err
}

func optionalBytes(flag, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	size, err := grant.ParseBytes(text)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", flag, err)
	}
	return int64(size), nil
}

// optionFlags has the flag for each of a job's options.
var optionFlags = map[string]string{
	"first_index": "--array", "max_running": "--max-running", "retry_delay": "--retry-delay", "max_memory_bytes": "--max-memory",
	"after_any": "--after-any", "together": "--together", "finish_by": "--finish-by", "deadline": "--deadline", "spec.outputs": "--output",
}

// byFlag puts the flag that the user typed in the place of the field that an error names.
func byFlag(err error) error {
	if bad, ok := errors.AsType[*apipb.FieldError](err); ok && optionFlags[bad.Field] != "" {
		return fmt.Errorf("%s: %s", optionFlags[bad.Field], bad.Problem)
	}
	return err
}

// parseArray reads N or FIRST-LAST.
func parseArray(text string) (first, count uint32, _ error) {
	from, to, isRange := strings.Cut(text, "-")
	low, badLow := strconv.ParseUint(from, 10, 32)
	high, badHigh := strconv.ParseUint(to, 10, 32)
	switch {
	case strings.Contains(text, "%"):
		return 0, 0, fmt.Errorf("--array: %q: give the most that run at once with --max-running", text)
	case badLow != nil || isRange && badHigh != nil:
		return 0, 0, fmt.Errorf("--array: %q is neither a number of tasks, such as 100, nor a range of indexes, such as 5-9", text)
	case !isRange && (low == 0 || low > queue.MaxJobTasks):
		return 0, 0, fmt.Errorf("--array: must be from 1 to %d", queue.MaxJobTasks)
	case !isRange:
		return 0, uint32(low), nil
	case high < low || high-low >= queue.MaxJobTasks:
		return 0, 0, fmt.Errorf("--array: %s must rise, and have at most %d indexes", text, queue.MaxJobTasks)
	}
	return uint32(low), uint32(high - low + 1), nil
}
