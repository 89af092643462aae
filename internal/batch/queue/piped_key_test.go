package queue

import (
	"slices"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
)

func TestAKeyNamesTheSameJobWithOrWithoutTheLabelForAPipe(t *testing.T) {
	m := queuetest.ArrayOf(1)
	m.Key, m.Spec.Labels = "k", nil
	without := must(must(CheckJob(m)).Row(""))
	m.Spec.Labels = map[string]string{container.StdinLabel: container.StdinPipe}
	with := must(must(CheckJob(m)).Row(""))
	if !slices.Equal(with.GetKey().GetDigest(), without.GetKey().GetDigest()) || len(m.GetSpec().GetLabels()) != 1 {
		t.Errorf("the keys are %v and %v, and the labels %v", with.GetKey(), without.GetKey(), m.GetSpec().GetLabels())
	}
}
