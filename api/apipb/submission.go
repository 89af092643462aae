package apipb

import (
	"cmp"
	_ "crypto/sha256" // The parser accepts only digests whose hash is linked.
	_ "crypto/sha512"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/distribution/reference"

	"sublet.example/sublet/container"
)

// maxFileName is Linux's NAME_MAX.
const maxFileName = 255

// CheckSubmission is CheckSpec for new work: it also refuses what is sure to fail on any node. A broker can't ask as
// much. A scheduler may still hold such a spec from an earlier release, and one bad spec fails all of a message.
func CheckSubmission(s *container.Spec) error { return new(Submissions).Check(s) }

// Submissions checks many in a row. Most share their image, whose name takes longer to parse than all the rest to check.
type Submissions struct{ goodImage string }

// Check is [CheckSubmission].
func (all *Submissions) Check(s *container.Spec) error {
	if s.PodUID != "" {
		return invalid("pod_uid", "is only for the Kubernetes adapter, which binds the pod to its node")
	}
	if err := CheckSpec(s); err != nil {
		return err
	}
	for i, name := range s.Outputs {
		if problem := outputProblem(s, name); problem != "" {
			return invalid(index("outputs", i), "%s", problem)
		}
	}
	if s.Image != all.goodImage {
		if err := checkImage(s.Image); err != nil {
			return err
		}
	}
	all.goodImage = s.Image
	return nil
}

// checkImage leaves out the parser's error, which may quote the name.
func checkImage(name string) error {
	if name == "" {
		return nil
	}
	if _, err := reference.ParseDockerRef(name); err != nil {
		return invalid("image", "must be a name such as registry.example/team/app:1, with its path in lower case, and with no scheme, user or password")
	}
	return nil
}

// shellOnlyClass finds brackets that mean one thing to a shell, and another to [path.Match]. It skips what comes before them: plain and
// escaped characters, and whole classes.
var shellOnlyClass = regexp.MustCompile(`^([^\\[]|\\.|\[([^\\\]]|\\.)*\])*\[(!|([^\\\]]|\\.)*\[[:=.][^\]]+[:=.]\])`)

// outputProblem says why a task could never leave the file that is meant by a name, or nothing.
func outputProblem(s *container.Spec, name string) string {
	folder, last := path.Split(name)
	_, malformed := path.Match(last, "")
	switch {
	case strings.Contains(name, "${"), strings.Contains(name, "$SUBLET_"), strings.HasPrefix(name, "~/"):
		return "can't hold a variable or ~, since no shell expands it; a job's may hold {index}"
	case container.IsArchive(name) && !s.PackOutputs:
		return "is a folder or a glob, so it needs pack_outputs"
	case strings.HasSuffix(name, "/."):
		return "must end with a slash, to name a folder"
	case strings.ContainsAny(folder, "*?"), strings.Contains(last, "**"):
		return "may be a glob only in its last part, and with no **; a folder that matches is taken whole"
	case container.IsArchive(name) && malformed != nil:
		return "is a malformed glob"
	case container.IsArchive(name) && shellOnlyClass.MatchString(last):
		return "has [!...] or a class such as [:digit:], which a glob here does not know; write [^...] or a range such as [0-9]"
	case slices.ContainsFunc(strings.Split(name, "/"), func(part string) bool { return len(part) > maxFileName }):
		return "has a part that is too long for a file's name"
	case s.Image == "" && !bareCommandKeeps(s, folder+cmp.Or(last, "*")):
		return "must be beneath /tmp or the checkpoint folder, where a command with no image writes"
	}
	return ""
}

func bareCommandKeeps(s *container.Spec, name string) bool {
	place := func(name string) string {
		for _, folder := range []string{s.Dir, "/tmp"} {
			if !path.IsAbs(name) {
				name = path.Join(folder, name)
			}
		}
		return path.Clean(name)
	}
	beneath := func(folder string) bool { return strings.HasPrefix(place(name), folder+"/") }
	return beneath("/tmp") || beneath("/var/tmp") || s.Checkpoint != "" && beneath(place(s.Checkpoint))
}
