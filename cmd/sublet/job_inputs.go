package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/archive"
	"sublet.example/sublet/internal/base/entries"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/ops/results"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// indexMark, in the name of a local file, stands for each task's index.
const indexMark = "{index}"

// scratchFolder is where a node puts the files of a command that has no image.
const scratchFolder = "/tmp"

// input is a local file, and where a task gets it. Without a path it is the task's standard input.
type input struct{ local, path string }

// files parses the values of --file.
func (c *specFlags) files(flags []string) (inputs []input, _ error) {
	for _, flag := range flags {
		local, to := splitFileFlag(flag)
		if name := filepath.Base(local); to == "" && local != "" && strings.Trim(name, "./") == "" {
			return nil, fmt.Errorf("--file: %s has no name of its own; give it one, as in %[1]s:code", local)
		}
		to, err := c.place("--file", cmp.Or(to, filepath.Base(local)))
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, input{local, to})
	}
	return inputs, nil
}

// splitFileFlag splits LOCAL[:PATH]. A file's own name may hold colons, as a time of day does. As with cp, a PATH that ends in a slash
// is the folder that a file goes into.
func splitFileFlag(flag string) (local, to string) {
	colon := strings.LastIndexByte(flag, ':')
	if colon < 0 {
		return flag, ""
	}
	local, to = flag[:colon], flag[colon+1:]
	info, missing := os.Stat(local)
	if _, err := os.Stat(flag); err == nil && missing != nil {
		return flag, ""
	}
	if strings.HasSuffix(to, "/") && missing == nil && !info.IsDir() {
		to += filepath.Base(local)
	}
	return local, to
}

// isIndexed reports whether the LOCAL of a --file has indexMark in it.
func isIndexed(flag string) bool {
	local, _ := splitFileFlag(flag)
	_, missing := os.Stat(local) // Then the colon may be a part of the name.
	return strings.Contains(local, indexMark) || missing != nil && local != "-" && strings.Contains(flag, indexMark)
}

// jobInputs is the inputs that all of a job's tasks get, and those that each has of its own.
type jobInputs struct {
	common []input
	own    ownInputs // Nil if there are none.
}

// ownInputs parses flags anew for each task, since what one means depends on the file that it names.
type ownInputs func(index int) ([]input, error)

func (c *jobSubmitCmd) ownInputs() ownInputs {
	flags := slices.DeleteFunc(slices.Clone(c.File), func(flag string) bool { return !isIndexed(flag) })
	if len(flags) == 0 && !c.stdinIsIndexed() {
		return nil
	}
	return func(index int) ([]input, error) {
		fill, filled := strings.NewReplacer(indexMark, strconv.Itoa(index)).Replace, make([]string, len(flags))
		for i, flag := range flags {
			filled[i] = fill(flag)
		}
		inputs, err := c.files(filled)
		if c.stdinIsIndexed() {
			inputs = append(inputs, input{local: fill(*c.Stdin)})
		}
		return inputs, err
	}
}

func (c *jobSubmitCmd) stdinIsIndexed() bool {
	return c.Stdin != nil && strings.Contains(*c.Stdin, indexMark)
}

func (c *jobSubmitCmd) inputs() (*jobInputs, error) {
	inputs, err := c.files(slices.DeleteFunc(slices.Clone(c.File), isIndexed))
	if err != nil {
		return nil, err
	}
	if c.Stdin != nil && !c.stdinIsIndexed() {
		inputs = append(inputs, input{local: *c.Stdin})
	}
	if piped := countPiped(inputs); piped > 1 || piped == 1 && c.Tasks != nil && *c.Tasks == "-" {
		return nil, errors.New("only one of --tasks, --stdin and --file can be standard input")
	}
	return &jobInputs{inputs, c.ownInputs()}, nil
}

// countPiped returns how many of inputs are read from standard input.
func countPiped(inputs []input) int {
	return len(slices.DeleteFunc(slices.Clone(inputs), func(in input) bool { return in.local != "-" }))
}

// place returns the API's path for a file that the command is to find at name.
func (c *specFlags) place(flag, name string) (string, error) {
	if err := apipb.CheckPath(flag, name); err != nil || c.Image != "" {
		return name, err
	}
	at := path.Clean(name)
	for _, folder := range []string{c.Workdir, scratchFolder} {
		if !path.IsAbs(at) {
			at = path.Join(folder, at)
		}
	}
	if beneath, ok := strings.CutPrefix(at, scratchFolder+"/"); ok {
		return beneath, nil
	}
	return "", fmt.Errorf("%s: %s would be outside %s, which alone takes files without an image; add :%[3]s/NAME", flag, at, scratchFolder)
}

// addShared reads files into a spec, whose tasks will have some place.
func addShared(ctx context.Context, up *uploader, spec *v1.Spec, place container.Place, inputs []input) error {
	for _, in := range inputs {
		in.notePipe(spec)
		if err := in.readInto(ctx, up, &spec.Files, &spec.Stdin); err != nil {
			return err
		}
	}
	if _, err := distinctPaths(spec.GetFiles(), nil); err != nil {
		return err
	}
	return moveToStore(up, spec.GetFiles(), -roomIn(spec, place), taskTooLarge)
}

func roomIn(m *v1.Spec, place container.Place) int {
	spec := apipb.SpecFrom(m)
	spec.Place = place
	return queue.RoomIn(spec)
}

// inAJob stands for the place of any of a job's tasks.
var inAJob = container.Place{Count: 1}

// Why files go to the store.
var (
	taskTooLarge = fmt.Sprint("a task's input is over ", grant.Bytes(apipb.MaxSpecBytes))
	jobTooLarge  = fmt.Sprint("the job's tasks and files are over ", grant.Bytes(apipb.MaxMessage))
)

// moveToStore uploads files, the largest first, until they take so many bytes less in a request.
func moveToStore(up *uploader, files []*v1.File, excess int, why string) error {
	const named = 80 // About what a chunk's name takes.
	for _, f := range slices.SortedStableFunc(slices.Values(files), func(a, b *v1.File) int { return len(b.GetContent()) - len(a.GetContent()) }) {
		if excess <= 0 || len(f.GetContent()) <= named {
			break
		}
		chunks, err := up.add(bytes.NewReader(f.GetContent()), why)
		if err != nil {
			return err
		}
		f.Chunks, f.Content, excess = chunks, nil, excess-len(f.GetContent())+named
	}
	return nil
}

// addInputs puts the files that all tasks share in the job's spec, and the others in each task. Only what does not fit there goes to the store.
func addInputs(ctx context.Context, up *uploader, m *pb.SubmitJobRequest, inputs *jobInputs) error {
	if inputs.own != nil {
		first, _ := inputs.own(int(m.GetFirstIndex())) // addOwn reports the error.
		for _, in := range first {
			in.notePipe(m.GetSpec())
		}
	}
	if err := addShared(ctx, up, m.GetSpec(), inAJob, inputs.common); err != nil {
		return err
	}
	if inputs.own != nil {
		if err := addOwn(ctx, up, m, inputs.own); err != nil {
			return err
		}
	}
	return up.wait(ctx)
}

func addOwn(ctx context.Context, up *uploader, m *pb.SubmitJobRequest, own ownInputs) error {
	shared, _ := distinctPaths(m.GetSpec().GetFiles(), nil) // They have passed.
	if int(m.GetArray())+len(m.GetTasks()) > entries.MaxList {
		return fmt.Errorf("a job whose tasks have files of their own has at most %d", entries.MaxList)
	}
	for ; m.GetArray() > 0; m.Array-- {
		m.Tasks = append(m.Tasks, new(pb.JobTask))
	}
	const framing = 2 // The most that a task's length adds, once that is not zero.
	size, room, moved := proto.Size(m)+framing*len(m.GetTasks()), roomIn(m.GetSpec(), inAJob), 0
	for i, task := range m.GetTasks() {
		size -= proto.Size(task)
		if err := addToTask(ctx, up, task, int(m.GetFirstIndex())+i, own, room); err != nil {
			return err
		}
		if _, err := distinctPaths(task.GetFiles(), shared); err != nil {
			return err
		}
		for size += proto.Size(task); size > apipb.MaxMessage; moved++ {
			if moved > i {
				return errJobTooLarge
			}
			earlier := m.GetTasks()[moved]
			size -= proto.Size(earlier)
			if err := moveToStore(up, earlier.GetFiles(), math.MaxInt32, jobTooLarge); err != nil {
				return err
			}
			size += proto.Size(earlier)
		}
	}
	return nil
}

func addToTask(ctx context.Context, up *uploader, task *pb.JobTask, index int, own ownInputs, room int) error {
	inputs, err := own(index)
	if err != nil {
		return err
	}
	for _, in := range inputs {
		if err := in.readInto(ctx, up, &task.Files, &task.Stdin); err != nil {
			return err
		}
	}
	part := apipb.SpecFrom(&v1.Spec{Args: task.GetArgs(), Files: task.GetFiles(), Stdin: task.GetStdin()})
	return moveToStore(up, task.GetFiles(), apipb.SpecSize(part)-room, taskTooLarge)
}

// distinctPaths returns where some files land. It fails if one would replace another, or one of taken.
func distinctPaths(files []*v1.File, taken map[string]bool) (map[string]bool, error) {
	paths := map[string]bool{}
	for _, f := range files {
		at := path.Join("/", f.GetPath())
		if paths[at] || taken[at] {
			return nil, fmt.Errorf("--file: two files would both be %s; name one with LOCAL:PATH", f.GetPath())
		}
		paths[at] = true
	}
	return paths, nil
}

// notePipe has a task get its standard input as a pipe, unless that comes from a regular file.
func (in input) notePipe(spec *v1.Spec) {
	if in.path != "" {
		return
	}
	info, err := os.Stdin.Stat()
	if in.local != "-" {
		info, err = os.Stat(in.local)
	}
	if err == nil && !info.Mode().IsRegular() { // The read reports an error.
		labels := map[string]string{container.StdinLabel: container.StdinPipe}
		maps.Copy(labels, spec.GetLabels())
		spec.Labels = labels
	}
}

func (in input) readInto(ctx context.Context, up *uploader, files *[]*v1.File, stdin *[]byte) error {
	file, err := readInput(ctx, in.local, func(f *os.File) (*v1.File, error) { return in.read(f, up) })
	switch {
	case err != nil:
		return err
	case in.path == "":
		*stdin = file.GetContent()
	default:
		*files = append(*files, file)
	}
	return nil
}

func (in input) read(f *os.File, up *uploader) (*v1.File, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	file := &v1.File{Path: in.path, Mode: 0o644 | uint32(info.Mode().Perm()&0o111), Archive: info.IsDir() && in.path != ""}
	var content io.Reader = f
	if file.GetArchive() {
		packed := results.PipeFrom(func(to io.Writer) error { return packFolder(to, in.local) })
		defer packed.Close()
		content = packed
	} else if info.Mode().IsRegular() {
		content = steadyFile{f, info}
	}
	head, err := io.ReadAll(io.LimitReader(content, apipb.MaxSpecBytes+1))
	if err != nil || len(head) <= apipb.MaxSpecBytes {
		file.Content = head
		return file, err
	}
	why := fmt.Sprintf("%s is over %v", in.local, grant.Bytes(apipb.MaxSpecBytes))
	switch {
	case in.path == "":
		return nil, fmt.Errorf("%s, which is the most for a job's standard input; give it with --file", why)
	case info.Size() > int64(maxUpload):
		return nil, fmt.Errorf("%s is %w", in.local, errUploadTooLarge)
	}
	file.Chunks, err = up.add(io.MultiReader(bytes.NewReader(head), content), why)
	return file, err
}

// steadyFile is a regular file whose end is an error if it has changed since it was opened.
type steadyFile struct {
	file   *os.File
	opened os.FileInfo
}

func (f steadyFile) Read(b []byte) (int, error) {
	n, err := f.file.Read(b)
	if errors.Is(err, io.EOF) {
		err = cmp.Or(archive.CheckUnchanged(f.file, f.file.Name(), f.opened.Size(), f.opened.ModTime()), err)
	}
	return n, err
}

func packFolder(to io.Writer, dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	listed, err := archive.List(archive.Folder{Root: root}, archive.Options{Limit: maxUpload})
	if err == nil {
		err = listed.Pack(to)
	}
	if err != nil {
		return fmt.Errorf("in %s: %w", dir, err)
	}
	return nil
}
