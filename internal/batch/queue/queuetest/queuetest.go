// Package queuetest has the specs and requests that the tests of the queue's packages share.
package queuetest

import (
	"fmt"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// Cores returns so many cores, each with a GiB.
func Cores(n int) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(n) * grant.Core, Memory: grant.Bytes(n) * grant.GiB}
}

// JobSpec returns the specs of a job: about 1 KiB each, alike but for an argument.
func JobSpec() func(i int) *container.Spec {
	env := map[string]string{}
	for i := range 20 {
		env[fmt.Sprintf("SETTING_%02d", i)] = fmt.Sprintf("%032x", uint64(i+1)*0x9e3779b97f4a7c15)
	}
	base := container.Spec{Command: []string{"work"}, Env: env, Request: Cores(1), Labels: map[string]string{container.KindLabel: "job"}}
	return func(i int) *container.Spec {
		spec := base
		spec.Args = []string{fmt.Sprint("--shard=", i)}
		return &spec
	}
}

// ReleasedSpec has every field of release 0.1.0 set, as in its sample.
func ReleasedSpec(arg string) *container.Spec {
	return &container.Spec{
		Image: "image", Login: &container.Login{User: "me", Password: "word"}, Command: []string{"work"}, Args: []string{arg},
		Env: map[string]string{"A": "b"}, Dir: "/dir", User: "7", Labels: map[string]string{"kind": "k"},
		Files:   []container.File{{Path: "/f", Content: []byte("text"), Mode: 0o600}, {Path: "/d", Folder: true}},
		Request: grant.Resources{CPU: 1500, Memory: grant.GiB}, Priority: -1, Notice: time.Second, Deadline: time.Hour,
	}
}

// ArrayOf returns the request for a job of equal tasks.
func ArrayOf(tasks uint32) *pb.SubmitJobRequest {
	return &pb.SubmitJobRequest{Spec: apipb.SpecTo(JobSpec()(0)), Array: tasks}
}
