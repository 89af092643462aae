//go:build linux

package deploy

import (
	"regexp"
	"strings"
	"testing"

	"sublet.example/sublet/internal/lab/kit/realcluster"
	"sublet.example/sublet/internal/pki"
)

// wantPrinted runs scripts in order, and matches all that each prints, as words.
func wantPrinted(t *testing.T, c *realcluster.Cluster, steps [][2]string) {
	t.Helper()
	const prelude = `exec 2>&1; set +e; small="--cpu 0.1 --memory 64Mi"; run="sublet run $small"; submit="sublet job submit $small"
		tree() { (cd "$1"; find . -mindepth 1 -type l -printf '%p %l\n' -o -printf '%p %y %m %n %T@\n' | sort; find . -type f | sort | xargs -d '\n' cksum); }
		`
	for _, step := range steps {
		if got := strings.Join(strings.Fields(c.Sh(prelude+step[0]+"\ntrue")), " "); !regexp.MustCompile("^" + step[1] + "$").MatchString(got) {
			t.Errorf("%s\nprinted %q, want %q", step[0], got, step[1])
		}
	}
}

func TestFoldersAndLargeFilesGoInAndComeBackWhole(t *testing.T) {
	store := t.TempDir()
	c := realcluster.Start(t, realcluster.Options{Nodes: 1, Store: store, AgentFlags: []string{"--scratch=64Mi"}})
	c.Env = append(c.Env, "CACHE="+c.Nodes["node1"].StateDir+"/inputs", "CHUNKS="+store+"/v1/inputs/default", "OTHER="+c.CA.Folder(pki.Submitter, "other"))
	c.Sh(`mkdir -p src/{empty,deep/er}; cd src; head -c 20M /dev/urandom >deep/large; printf '#!/bin/sh\necho ran' >run; echo x >$'caf\xe9 b'; ln run again
		ln -s deep/large link; ln -s /no/where dangling; chmod 750 run; chmod 555 deep/er; touch -d 2001-02-03 run deep; cd ..; mkfifo slow halfway`)
	upload := c.Go(`(head -c 12M src/deep/large; echo >halfway; cat slow; tail -c 8M src/deep/large) | sublet run --cpu 0.1 --file=-:in -- cksum in`)
	c.Sh("cat halfway")
	c.LoseScheduler()
	if want, got := c.Sh(": >slow; echo $(cksum <src/deep/large) in"), upload.Wait(); got != want {
		t.Errorf("after an upload through a failover, the task found %q, want %q", got, want)
	}
	wantPrinted(t, c, [][2]string{
		{`$run --file src:a/copy --output a/copy/ -- a/copy/run; diff <(tree src) <(tree a/copy)`, `ran`},
		{`before=$(ls $CHUNKS/*/*); job=$($submit --wait --array 3 --file src/ --file src/deep/large -- cmp large src/link 2>err); echo $?
			diff <(echo "$before") <(ls $CHUNKS/*/*); ls $CHUNKS | wc -l`, `0 6`},
		{`$run --certs $OTHER --file src/deep/large -- true; ls $CHUNKS | wc -l`, `9`},
		{`for i in {0..19}; do head -c 900K /dev/urandom >part$i; done; job=$($submit --wait --array 20 --file 'part{index}:in' -- sh -c 'cksum <in' 2>err)
			diff <(sublet job logs $job) <(for i in {0..19}; do cksum <part$i; done); $run --file part0 --file part1 -- cat part0 part1 | cmp - <(cat part0 part1)`, ``},
		{`mkdir out; echo mine >out/mine; $run --merge --output out/ --output '*.csv' -- sh -c 'mkdir out d.csv; touch out/new a.csv .b.csv c.txt d.csv/e'; ls -d out/* *.csv d.csv/*; ls .b.csv`,
			`a.csv d.csv d.csv/e out/mine out/new ls: .*No such.*`},
		{`job=$($submit --wait --array 2 --output 'o{index}/' -- sh -c 'mkdir -p o0/d; touch o0/d/new' 2>err); mkdir -p to/{0/o0/d,1/o1}; touch to/{0/o0/d,1/o1}/old
			sublet job fetch $job --to to &>said; echo $?; find to -type f | sort | grep -v std; grep -o 'did not write.*' err`,
			`1 to/0/o0/d/new to/stale/0/o0/d/old to/stale/1/o1/old did not write the output o1/.*`},
		{`$run --output r/a --output r/s/ --output 'r/z*' -- sh -c 'mkdir -p r/s; touch r/a r/s/b r/s/c r/z1 r/z2'; find r -type f | sort`, `r/a r/s/b r/s/c r/z1 r/z2`},
		{`$run --file . -- true; echo $?`, `.*as in .:code 2`},
		{`$run --merge --output '*.none' -- true; echo $?`, `.*did not write the output \*.none.* 125`},
		{`$run --output f/ -- touch f`, `.*the output f/: it is not a folder.*`},
		{`$run --output d/ --output d/link/x -- true; echo $?`, `.*d/link/x would be saved inside d/ 2`},
		{`$run --label sublet.example/leftovers=killed --output d/ -- sh -c 'mkdir -p d/e; exec 3>d/e/f; sleep 1000 &'`, `.*bad_output.*d/.*`},
		{`truncate -s 80M huge; $run --file huge -- true; echo $?`, `.*larger than the scratch space.* 125`},
		{`truncate -s 65G huge; $run --file huge -- true; echo $?`, `.*huge is over 64.*most for one input 2`},
		{`job=$($submit --wait --file src/deep/large --memory 32Mi -- dd if=/dev/zero of=/dev/null bs=64M count=1 2>err); sublet job retry $job --memory 128Mi --wait &>err; echo $?`, `0`},
		{`for copy in $CACHE/*/$(head -c 8M src/deep/large | sha256sum | cut -c -64); do echo damage 1<>$copy; done
			$run --file src/deep/large -- cat large | cmp - src/deep/large; echo $?`, `.*node_fault.* 0`},
		{`rm $CACHE/*/*; for copy in $CHUNKS/$(head -c 8M src/deep/large | sha256sum | cut -c -64)*/*; do echo damage 1<>$copy; done
			for try in 1 2; do $run --file src/deep/large -- cat large | cmp -s - src/deep/large; echo $?; done`, `.*files\[0\].*is damaged there; submit it again.* 1 0`},
	})
}

func TestASecretReachesOnlyItsTeamsTasks(t *testing.T) {
	c := realcluster.Start(t, realcluster.Options{Nodes: 1})
	c.Env = append(c.Env, "OTHER="+c.CA.Folder(pki.Submitter, "other"))
	c.Sh(`echo hunter2 | sublet secret set TOKEN; printf 'a\0b\n' | sublet secret set key.der --from -`)
	c.LoseScheduler()
	wantPrinted(t, c, [][2]string{
		{`$run --secret TOKEN --secret TOKEN:B --secret-file key.der:k/ey -- sh -c 'echo "$TOKEN,$B"; stat -c "%a %s" k/ey'`, `hunter2,hunter2 400 4`},
		{`job=$($submit --wait --secret TOKEN -- false 2>err); (cat err; sublet secret list --json; sublet job list --json; sublet task list --all --json
			sublet job show $job --json; sublet task show $job --json; sublet secret set TOKEN hunter2; sublet secret set TOKEN=hunter2) 2>&1 | grep -c 'hunter2\|aHVudGVy'`, `0`},
		{`sublet secret list | cut -d ' ' -f 1; sublet secret list --certs $OTHER | wc -l`, `NAME TOKEN key.der 1`},
		{`$run --certs $OTHER --secret TOKEN -- true; sublet secret delete --certs $OTHER --team example TOKEN`, `.*team other has no secret TOKEN.*other is in team other`},
		{`$submit --secret key.der:K -- true; $submit --secret TOKEN -e TOKEN=1 -- true; sublet secret set empty </dev/null`,
			`.*key.der is not UTF-8.*env sets TOKEN too.*value: must have from 1 byte.*`},
		{`gate=$($submit --cpu 1000 -- true); job=$($submit --after-any $gate --secret TOKEN -- printenv TOKEN); sublet secret delete TOKEN; sublet job cancel $gate &>err
			sublet job wait $job; echo second | sublet secret set TOKEN; sublet job retry --wait $job &>err; sublet job logs $job`, `.*no value for TOKEN.* second`},
		{`mkdir code; echo 'echo with no store' >code/run; $run --file code --merge --output code/ -- sh -c 'sh code/run >code/said'; cat code/said
			head -c 2M /dev/zero >code/large; $run --file code -- true; echo $?`, `with no store .*code is over 1.*has no --store.* 2`},
	})
}
