package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/ops/cli"
)

type checkCmd struct {
	Dirs []string `arg:"" name:"dir" help:"The folders that --history wrote: one, or one from each machine of a run."`
	reportFlags
}

func (c *checkCmd) Run() error {
	summary, err := report.JudgeDirs(report.Whole, c.Dirs...)
	if err != nil {
		return badInput(err)
	}
	return c.deliver(summary.Report())
}

// reportFlags is where a command that judges a run puts the report.
type reportFlags struct {
	Report outputFile `placeholder:"OUT.json" env:"-" help:"Write every figure to this file, as JSON."`
	HTML   outputFile `placeholder:"OUT.html" env:"-" help:"Write a page of charts to this file."`
}

// deliver prints the summary and writes the files. Its error says that a promise broke, or that a file was not written.
func (f *reportFlags) deliver(r *report.Report) error {
	r.Print(os.Stdout)
	var unwritten error
	if f.Report != "" {
		unwritten = r.WriteJSON(string(f.Report))
	}
	if f.HTML != "" {
		unwritten = errors.Join(unwritten, r.WriteHTML(string(f.HTML)))
	}
	if r.Err() != nil {
		return cli.ExitError{Code: exitFailed, Err: unwritten} // The summary has said why.
	}
	return badInput(unwritten)
}

// outputFile is a path that is written at the end of a long run, and so is checked at its start.
type outputFile string

// Validate is called by kong, which adds the flag's name to the error.
func (f outputFile) Validate() error {
	if f == "" {
		return nil
	}
	if info, err := os.Stat(string(f)); err == nil && info.IsDir() {
		return fmt.Errorf("%s is a folder", f)
	}
	if info, err := os.Stat(filepath.Dir(string(f))); err != nil || !info.IsDir() {
		return fmt.Errorf("there is no folder %s", filepath.Dir(string(f)))
	}
	return nil
}
