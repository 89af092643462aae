package raftlog

import "errors"

// advisedError adds what an operator of the ledger can do about an error.
type advisedError struct {
	cause  error
	advice string
}

func (e advisedError) Error() string { return e.cause.Error() + e.advice }
func (e advisedError) Unwrap() error { return e.cause }

// WithoutAdvice leaves the ledger's commands out of an error, for a log that holds something else.
func WithoutAdvice(err error) error {
	if advised, ok := errors.AsType[advisedError](err); ok {
		return advised.cause
	}
	return err
}
