package queue

import (
	"archive/tar"
	"bytes"
	"path"
	"strconv"
	"strings"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
)

// supplied is the variables and the files that Sublet gives a task, with what gives each. They would replace a submitter's own.
// For the variables of secrets, see [Needs.Clash].
type supplied struct{ env, files map[string]string }

// suppliedTo returns them for a spec, or an error if one would replace another, or something of the spec's.
func suppliedTo(spec *container.Spec, inJob bool) (supplied, error) {
	if !inJob && len(spec.Ports)+len(spec.Secrets) == 0 {
		return supplied{}, nil
	}
	s := supplied{map[string]string{}, map[string]string{}}
	if inJob {
		s.env[container.JobVar], s.env[container.IndexVar], s.env[container.CountVar] = "the job", "the job", "the job"
	}
	for _, name := range spec.Ports {
		by := "port " + name
		s.env[container.HostVar], s.env[container.PortVar(name)], s.env[container.AddressVar(name)] = by, by, by
	}
	for _, ref := range spec.Secrets {
		if by, taken := s.env[ref.Env]; taken {
			return s, badField("secrets", "has one as %s, which %s would replace", ref.Env, by)
		}
		if ref.Env == "" && isSaved(spec, ref.File) {
			return s, badField("secrets", "has one at %s, in the checkpoint, which would store it and give later attempts its old value", ref.File)
		}
		if ref.Env == "" {
			s.files[placeOf(ref.File)] = "secret " + ref.Name
		}
	}
	return s, s.check(spec)
}

// isSaved reports whether one of a spec's files is known to be in its checkpoint.
func isSaved(spec *container.Spec, file string) bool {
	root := "/tmp"
	if spec.Image != "" {
		root = "/"
	}
	folder := spec.Checkpoint
	if folder == "" || !path.IsAbs(folder) && spec.Image != "" && spec.Dir == "" { // Only its node knows the image's working folder.
		return false
	}
	for _, above := range []string{spec.Dir, root} {
		if !path.IsAbs(folder) {
			folder = path.Join(above, folder)
		}
	}
	return strings.HasPrefix(path.Join(root, file), path.Clean(folder)+"/")
}

// check takes a spec, or a task's part of one.
func (s supplied) check(own *container.Spec) error {
	if len(s.env)+len(s.files) == 0 {
		return nil
	}
	for name := range own.Env {
		if by, taken := s.env[name]; taken {
			return badField("env", "sets %s, which %s would replace", name, by)
		}
	}
	for _, f := range own.Files {
		if by, taken := s.files[placeOf(f.Path)]; taken {
			return badField("files", "has %s too, which %s would replace", f.Path, by)
		}
		if f.Archive && len(s.files) > 0 {
			if err := s.checkFolder(f); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkFolder leaves one that is staged, or is no archive, to its node.
func (s supplied) checkFolder(f container.File) error {
	entries := tar.NewReader(bytes.NewReader(f.Content))
	for entry, err := entries.Next(); err == nil; entry, err = entries.Next() {
		if by, taken := s.files[placeOf(path.Join(f.Path, entry.Name))]; taken {
			return badField("files", "has %s in the folder %s, which %s would replace", entry.Name, f.Path, by)
		}
	}
	return nil
}

// markSecretFiles takes a spec that had so many files before its secrets were added.
func markSecretFiles(spec *container.Spec, plain int) *container.Spec {
	if marked := withSecretFilesLabel(spec, plain); marked != spec && apipb.CheckSpec(marked) == nil { // A broker takes none that has no room for the label.
		return marked
	}
	return spec
}

func withSecretFilesLabel(spec *container.Spec, plain int) *container.Spec {
	if plain == len(spec.Files) {
		return spec
	}
	marked := *spec
	marked.Labels = withEnv(spec.Labels, map[string]string{container.SecretFilesLabel: strconv.Itoa(len(spec.Files) - plain)})
	return &marked
}

// placeOf spells a file's path in one way. It starts at the same folder whether or not it is absolute.
func placeOf(name string) string { return path.Join("/", name)[1:] }
