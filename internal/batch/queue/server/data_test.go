package server

import (
	"cmp"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/batch/chunks"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

func codeOfCall[Reply any](_ Reply, err error) connect.Code { return connect.CodeOf(err) }

func TestAJobsChunksAreItsTeamsAndStayWhileItCanBeRetried(t *testing.T) {
	ca, ctx, shared := pkitest.New(t), t.Context(), bucket.Flags{Store: t.TempDir()}
	must(0, must(shared.Open()).Check(ctx))
	s := alone(t, ca, t.TempDir(), false, new(nodeOutput).serve, func(s *Scheduler) { s.term.Load().chunks = chunks.NewKeeper(shared.Open, "default", s.term.Load()) })
	s.term.Load().chunks.Expect(must(must(shared.Open()).ID(ctx)))
	as := func(role pki.Role, name string) queueclient.API {
		return remoteAs(ca.Credentials(role, name), s.address).Best()
	}
	ads, maps := as(pki.Submitter, "ads"), as(pki.Submitter, "maps")
	put := func(text string) []*v1.File {
		chunk := string(container.ChunkOf([]byte(text)))
		must(ads.PutChunk(ctx, &pb.PutChunkRequest{Chunk: chunk, Data: []byte(text)}))
		return []*v1.File{{Path: text, Chunks: []string{chunk}}}
	}
	job := queuetest.ArrayOf(0)
	job.Spec.Files, job.Tasks = put("shared"), []*pb.JobTask{{Files: put("own")}}
	known := job.GetSpec().GetFiles()[0].GetChunks()[0]
	for what, c := range map[string][2]connect.Code{
		"another team's job":  {codeOfCall(maps.SubmitJob(ctx, job)), connect.CodeInvalidArgument},
		"another team's task": {codeOfCall(maps.Submit(ctx, &pb.SubmitRequest{Tasks: []*pb.Submission{{Spec: job.GetSpec()}}})), connect.CodeInvalidArgument},
		"a look as that team": {codeOfCall(maps.HasChunk(ctx, &pb.HasChunkRequest{Team: "ads", Chunk: known})), connect.CodePermissionDenied},
		"a viewer's look":     {codeOfCall(as(pki.Viewer, "ads").HasChunk(ctx, &pb.HasChunkRequest{Chunk: known})), connect.CodePermissionDenied},
		"a path for a digest": {codeOfCall(ads.HasChunk(ctx, &pb.HasChunkRequest{Chunk: "../../id"})), connect.CodeInvalidArgument},
		"other data":          {codeOfCall(ads.PutChunk(ctx, &pb.PutChunkRequest{Chunk: known, Data: []byte("x")})), connect.CodeInvalidArgument},
	} {
		if c[0] != c[1] {
			t.Errorf("%s: %v, want %v", what, c[0], c[1])
		}
	}
	id := queue.TaskID(must(ads.SubmitJob(ctx, job)).GetJob().GetId())
	s.end(id, container.FailedToStart)
	must(s.WaitForJob(ctx, anyone, id, time.Minute))
	if named := must(s.term.Load().NamedChunks()); len(named) != 2 {
		t.Errorf("a job that has failed keeps %v", named)
	}
	must(ads.RetryJob(ctx, &pb.RetryJobRequest{Id: uint64(id)}))
	must(ads.CancelJob(ctx, &pb.CancelJobRequest{Id: uint64(id)}))
	must(s.WaitForJob(ctx, anyone, id, time.Minute))
	if named := must(s.term.Load().NamedChunks()); len(named) > 0 {
		t.Errorf("a job that is cancelled for good keeps %v", named)
	}
}

func TestAnUploadThatTheQuotaRefusesGivesItsRoomBack(t *testing.T) {
	ca, ctx, shared := pkitest.New(t), t.Context(), bucket.Flags{Store: t.TempDir()}
	must(0, must(shared.Open()).Check(ctx))
	s := alone(t, ca, t.TempDir(), false, func(s *Scheduler) {
		keeper := chunks.NewKeeper(shared.Open, "default", s.term.Load())
		keeper.Expect(must(must(shared.Open()).ID(ctx)))
		keeper.Quota, s.term.Load().chunks = 256<<10, keeper
	})
	ads := remoteAs(ca.Credentials(pki.Submitter, "ads"), s.address).Best()
	upload := func(texts ...string) (err error) {
		var number uint64
		for _, text := range texts {
			chunk := string(container.ChunkOf([]byte(text)))
			number = cmp.Or(number, must(ads.HasChunk(ctx, &pb.HasChunkRequest{Chunk: chunk})).GetNewUpload())
			_, err = ads.PutChunk(ctx, &pb.PutChunkRequest{Chunk: chunk, Data: []byte(text), Upload: number})
		}
		return err
	}
	if large, small := upload("one", "two"), upload("three"); connect.CodeOf(large) != connect.CodeFailedPrecondition || small != nil {
		t.Errorf("the large one: %v; then the small one: %v", large, small)
	}
}

func TestSecretsOutliveARestart(t *testing.T) {
	ca, ctx, dir := pkitest.New(t), t.Context(), t.TempDir()
	s := alone(t, ca, dir, false)
	ads := remoteAs(ca.Credentials(pki.Submitter, "ads"), s.address).Best()
	for _, name := range []string{"kept", "deleted"} {
		must(ads.SetSecret(ctx, &pb.SetSecretRequest{Name: name, Value: make([]byte, queue.MaxSecret)}))
	}
	must(ads.DeleteSecret(ctx, &pb.DeleteSecretRequest{Name: "deleted"}))
	s.stop()
	ads = remoteAs(ca.Credentials(pki.Submitter, "ads"), alone(t, ca, dir, false).address).Best()
	if got := must(ads.ListSecrets(ctx, new(pb.ListSecretsRequest))).GetSecrets(); len(got) != 1 || got[0].GetName() != "kept" || got[0].GetSetBy() != "submitter/ads" {
		t.Errorf("the team has %v", got)
	}
	job := queuetest.ArrayOf(1)
	job.Spec.Secrets = []*v1.SecretRef{{Name: "kept", File: "key"}}
	must(ads.SubmitJob(ctx, job))
	job.Spec.Stdin = make([]byte, apipb.MaxSpecBytes-queue.MaxSecret)
	if code := codeOfCall(ads.SubmitJob(ctx, job)); code != connect.CodeInvalidArgument {
		t.Errorf("a spec that its secret would take past the limit got %v", code)
	}
}
