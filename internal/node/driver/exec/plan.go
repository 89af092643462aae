//go:build linux

package exec

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/sandbox"
)

// plan gathers what the launcher needs, and fetches the image.
func (d *Driver) plan(t *task, spec *container.Spec, user sandbox.User) (*sandbox.Plan, error) {
	nameFiles, err := d.network.Prepare(t.Folder.Path(networkFile))
	if err != nil {
		return nil, err
	}
	p := &sandbox.Plan{
		Scratch: d.disk.Folder(t.ID), Cgroups: t.Group.Mounts(d.at.Batch), NameFiles: nameFiles,
		UserName: user.Name, UID: user.UID, GID: user.GID,
		Argv: slices.Concat(spec.Command, spec.Args), Dir: spec.Dir, Files: withSecretsMarked(spec), Syscalls: d.cfg.Access.Syscalls,
	}
	env := map[string]string{
		"PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "HOME": "/tmp",
		"SUBLET_CONTAINER": string(t.ID), "SUBLET_NODE_NAME": d.cfg.NodeName,
	}
	p.SetMounts(spec.Mounts, d.cfg.View)
	t.record.Mounts = p.MountTargets()
	if spec.Image == "" {
		p.SetView(d.cfg.View)
	} else {
		// The folder is made first: it tells whoever cleans up that there may be an image to release.
		if err := t.unlessKilled(func() error { return d.disk.MakeUpper(t.ID) }); err != nil {
			return nil, sandbox.NodeFault(err)
		}
		image, err := d.cfg.Access.Images.Prepare(t.Doomed(), t.ID, spec)
		if err != nil {
			return nil, err
		}
		p.Layers, p.Volumes, p.Argv, p.Dir = image.Layers, image.Volumes, image.Argv(spec), cmp.Or(spec.Dir, image.Dir)
		if len(spec.Command) == 0 || t.record.KillLeftovers { // A command of the spec's own expects SIGTERM, unless it ends as a pod does.
			t.record.StopSignal = image.StopSignal
		}
		if err := d.planAccount(t, spec, image, p, env); err != nil {
			return nil, err
		}
		d.planClusterDNS(spec, p)
		for _, pair := range image.Env {
			name, value, _ := strings.Cut(pair, "=")
			env[name] = value
		}
	}
	if len(p.Argv) == 0 {
		return nil, errors.New("neither the spec nor its image has a command")
	}
	maps.Copy(env, spec.Env)
	if !setsLocale(env) { // Java, for one, would read and write ASCII.
		env["LANG"] = "C.UTF-8"
	}
	if err := d.planPorts(t, spec, env); err != nil {
		return nil, err
	}
	if err := d.tune(t, spec, env, p); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(env)) {
		p.Env = append(p.Env, name+"="+env[name])
	}
	return p, d.planFiles(t, spec, p)
}

func withSecretsMarked(spec *container.Spec) []container.File {
	secrets, _ := strconv.Atoi(spec.Labels[container.SecretFilesLabel]) // Most have none.
	files := slices.Clone(spec.Files)
	for i := range files {
		files[i].Secret = len(files)-i <= secrets
	}
	return files
}

func setsLocale(env map[string]string) bool {
	return slices.ContainsFunc([]string{"LANG", "LC_ALL", "LC_CTYPE"}, func(name string) bool {
		_, set := env[name]
		return set
	})
}

// planFiles sees to what goes into and comes out of the container.
func (d *Driver) planFiles(t *task, spec *container.Spec, p *sandbox.Plan) (err error) {
	p.StreamStdin, t.record.StreamStdin = spec.StreamStdin, spec.StreamStdin
	p.PipeStdin = spec.Labels[container.StdinLabel] == container.StdinPipe
	if p.Stdin = spec.Stdin; spec.SplitStderr {
		p.Stderr = t.Folder.Path(output.StderrFIFO)
	}
	p.Message = spec.Labels[container.MessageLabel] == container.MessagePath
	if t.record.Message = p.Message; spec.Checkpoint != "" {
		p.Checkpoint = p.Absolute(spec.Checkpoint)
	}
	t.record.PackOutputs = spec.PackOutputs
	outputs := map[string]string{}
	for _, name := range spec.Outputs {
		if outputs[name], err = p.InScratch(output.Probe(name, spec.PackOutputs)); err != nil {
			return err
		}
	}
	if err := d.stageInputs(t, spec, p); err != nil {
		return err
	}
	if t.record.Outputs = outputs; spec.Checkpoint == "" {
		return nil
	}
	t.record.CheckpointKey, t.record.SecretFiles = cmp.Or(spec.CheckpointKey, string(t.ID)), p.SecretFiles()
	return d.restoreCheckpoint(t, p, spec.CheckpointAfter)
}
