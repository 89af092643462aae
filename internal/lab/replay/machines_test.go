package replay

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

// onKinderMachine counts no threads, makes sweeps cheap, and does not overcommit. The seeds and scenarios that found bugs found them there.
func (t Trial) onKinderMachine() Trial { return t.withKinderKernel().WithoutOvercommit() }

// withKinderKernel is that machine on the terms that the trial has.
func (t Trial) withKinderKernel() Trial {
	before, after, found := strings.Cut(t.Scenario, "\nbatch:\n")
	if !found {
		panic("the trial has no batch of the usual form")
	}
	t.Scenario = before + "\nbatch:\n  threads_per_core: 0\n  sweep_cost: 0.6\n" + after
	return t
}

// runOnBothMachines runs a trial as it is, and on the kinder machine.
func (t Trial) runOnBothMachines(test *testing.T) error {
	_, err := t.Run(test.Context(), Options{})
	if _, kinderErr := t.onKinderMachine().Run(test.Context(), Options{}); kinderErr != nil {
		err = errors.Join(err, fmt.Errorf("on the kinder machine: %w", kinderErr))
	}
	return err
}

// onColdHost is the trial on a virtual machine whose host must first back each huge page.
func (t Trial) onColdHost() Trial {
	t.Scenario = strings.Replace(t.Scenario, "\nbatch:\n", "\nbatch:\n  sweep_cost: 4.6\n  fault_cost: 0\n", 1)
	return t
}
