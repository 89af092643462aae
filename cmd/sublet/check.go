package main

import (
	"errors"
	"os"

	"sublet.example/sublet/internal/report"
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
	Report string `placeholder:"OUT.json" env:"-" help:"Write every figure to this file, as JSON."`
	HTML   string `placeholder:"OUT.html" env:"-" help:"Write a page of charts to this file."`
}

// deliver prints the summary and writes the files. Its error says that a promise broke, or that a file was not written.
func (f *reportFlags) deliver(r *report.Report) error {
	r.Print(os.Stdout)
	var unwritten error
	if f.Report != "" {
		unwritten = r.WriteJSON(f.Report)
	}
	if f.HTML != "" {
		unwritten = errors.Join(unwritten, r.WriteHTML(f.HTML))
	}
	if r.Err() != nil {
		return exitError{exitFailed, unwritten} // The summary has said why.
	}
	return badInput(unwritten)
}
