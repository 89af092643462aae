package terminal

import (
	"errors"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// everything prints each view with the text in every field that a peer controls.
func everything(t *testing.T, text string) string {
	t.Helper()
	var out strings.Builder
	node := &pb.Node{Name: text, Pool: text, Broker: text, OfferBound: text, PolicyBound: text, Cordoned: true, CordonReason: text}
	c := &pb.Container{Id: text, Pool: text, Node: text, State: pb.State_STATE_ENDED, End: &pb.End{Reason: pb.Reason_REASON_FAILED_TO_START, Detail: text}}
	err := errors.Join(
		Status(&out, &pb.GetStatusResponse{
			Cluster: text, AnsweredBy: text, LedgerProblems: []string{text}, Pools: []*pb.Pool{{Name: text, Cordoned: true}},
			Brokers: []*pb.BrokerStatus{{Name: text, Address: text, Problem: text}, {Ready: true, MaxLinks: 1}},
			Members: []*pb.MemberStatus{{Name: text, Address: text, Phase: text}},
		}),
		Nodes(&out, []*pb.Node{node}), Node(&out, explain.NodeOf(node)),
		Containers(&out, []*pb.Container{c}), Container(&out, apipb.RecordFrom(c)),
		History(&out, []*pb.Policy{{Author: text, Note: text}}),
		Change(&out, &pb.Policy{}, "file", strings.NewReplacer("\n", "", "\t", "").Replace(text)+"x\n", []*pb.Impact{{Pool: text}}),
	)
	if err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func checkInert(t *testing.T, out string) {
	t.Helper()
	if i := strings.IndexFunc(out, func(r rune) bool { return r != '\n' && !unicode.IsGraphic(r) }); i >= 0 || !utf8.ValidString(out) {
		t.Errorf("a terminal could act on %q", out)
	}
}

func FuzzNoTextReachesTheTerminalAsControl(f *testing.F) {
	for _, seed := range []string{
		"\x1b[2J\x1b]0;title\a", "\u009b31m", "\x9b31m\xff", "ok\rPROBLEM", "a\nforged\trow\v\f", "\u202egnp.exe", "\U000e0041\x7f\x00", "naïve 日本",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		out := everything(t, "x"+text)
		checkInert(t, out)
		if got, want := strings.Count(out, "\n"), strings.Count(everything(t, "x"), "\n"); got != want {
			t.Errorf("%q made %d lines of %d", text, got, want)
		}
		var printed strings.Builder
		sent, read := &pb.Policy{Note: strings.ToValidUTF8(text, "")}, new(pb.Policy)
		if err := errors.Join(JSON(&printed, sent), protojson.Unmarshal([]byte(printed.String()), read)); err != nil || !proto.Equal(sent, read) {
			t.Errorf("JSON changed %q to %q (%v)", sent.GetNote(), read.GetNote(), err)
		}
		checkInert(t, printed.String())

		printed.Reset()
		list := &pb.ListNodesResponse{Nodes: []*pb.Node{{Name: sent.GetNote()}, {Name: "b"}}, MissingBrokers: []string{sent.GetNote()}, NextPageToken: "b"}
		rest, again := &pb.ListNodesResponse{MissingBrokers: list.GetMissingBrokers(), NextPageToken: "b"}, new(pb.ListNodesResponse)
		err := errors.Join(JSONList(&printed, "nodes", list.GetNodes(), rest), protojson.Unmarshal([]byte(printed.String()), again))
		if err != nil || !proto.Equal(list, again) {
			t.Errorf("a list was printed as %s (%v)", &printed, err)
		}
		checkInert(t, printed.String())
	})
}

func TestSafeKeepsWordsAndShowsTheRest(t *testing.T) {
	if got, want := Safe("naïve 日本 'q' \x1b[0m\n"), `naïve 日本 'q' \x1b[0m\n`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
