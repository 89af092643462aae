//go:build linux

package deploy

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/pki"
)

// TestTheManual types every command of the manual's pages on running a cluster, from the build to the uninstall.
func TestTheManual(t *testing.T) {
	if testing.Short() {
		t.Skip("this test builds the package, and takes minutes")
	}
	s := newSite(t, "install.md", "operating.md", "trust.md", "monitoring.md")
	services := map[string]*linuxtest.Service{}
	for name, n := range s.nodes {
		check(n.Scope.Prepare())
		services[name] = n.Service("web", "await="+n.File("surge"), "hold=1100Mi", "say=grown")
	}
	s.follow("install.md: Build")
	s.follow("install.md: Install the package")
	s.follow("install.md: Make a CA", `Enrolled operator "admin"`)
	s.follow("install.md: Start the servers", "Founded a new cluster")
	s.follow("install.md: Enrol the nodes", `Enrolled node "node1"`, `Enrolled node "node2"`)
	s.follow("install.md: Run a job", `hello from lent capacity\nhello from lent capacity`, `^node\d `)

	// A service grows into the memory that a task holds.
	holder := s.submit("--memory 700Mi", "hold=600Mi", "say=holding")
	s.await("the task holds its memory", "sublet logs "+holder, "holding")
	busy := regexp.MustCompile(`node\d`).FindString(s.sh("sublet task list"))
	s.nodes[busy].Signal("surge")
	services[busy].Heard()
	s.await("the kill is on record", "sublet containers killed", "reclaimed_memory")
	s.sh("sublet task cancel " + holder)
	s.follow("operating.md: Explain a kill", `web`, "^holding$")

	// Tasks that must outlive all that follows.
	first, second := s.submit("--memory 32Mi", "say=ready"), s.submit("--memory 32Mi", "say=ready")
	s.await("both have started", "sublet logs "+first+" && sublet logs "+second, "ready\nready")
	list := "sublet task list " + first + " " + second + " | awk 'NR > 1 {print $1, $2, $3, $4, $5}'"
	running := s.sh(list)
	if strings.Count(running, " running\n") != 2 {
		t.Fatalf("want two tasks that run:\n%s", running)
	}
	s.sh("echo hunter2 | sublet secret set TOKEN")
	checkUsers := s.keepUsersBusy()
	survived := func(what string) {
		t.Helper()
		if got := s.sh("sublet run --cpu 0.1 --memory 16Mi --secret TOKEN -- printenv TOKEN; " + list); got != "hunter2\n"+running {
			t.Fatalf("after %s:\n%s\nbefore:\n%s", what, got, running)
		}
	}

	s.follow("monitoring.md: Scrape", `viewer "prometheus"`)
	s.checkMetrics()
	s.follow("trust.md: Join tokens", `^viewer +dashboards +- +good`)
	s.follow("trust.md: Renewal", `Renewed node "node1"`)
	s.follow("trust.md: Revoke", "the server refused the certificate", "^refused$")
	s.sh("ssh root@server1 sublet pki revoke viewer prometheus --brokers $SUBLET_BROKERS")
	before, oldCA := s.servers(), read(s.path("node1/etc/sublet/agent", pki.CAFile))
	s.follow("trust.md: Replace the CA", "Step 3 of 3")
	linuxtest.Eventually(t, "nobody is behind", func() bool { return strings.Count(s.sh("ssh root@server1 sublet pki list --state behind"), "\n") == 1 })
	survived("a rotation")
	if !maps.Equal(before, s.servers()) || strings.Contains(read(s.path("node1/etc/sublet/agent", pki.CAFile)), oldCA) {
		t.Fatal("a process was restarted, or the old CA is still trusted")
	}

	s.follow("operating.md: Replace a broker", "Added server4", `Revoked broker "server3"`)
	survived("a replacement")

	before = s.servers()
	s.follow("operating.md: Upgrade")
	linuxtest.Eventually(t, "every process runs the new program", func() bool {
		const want = 3 + 3 + 1 + 2*2 // Brokers, schedulers, the authority, and each node's agent and keeper.
		now := s.servers()           // With the ushers, where this kernel lets them work.
		return len(s.servers("ushers")) == want && !slices.ContainsFunc(slices.Collect(maps.Keys(now)), func(pid int) bool {
			return before[pid] != "" || strings.Contains(now[pid], "(deleted)")
		})
	})
	survived("an upgrade")
	for range 10 { // A start that crosses a restart is rare.
		s.sh("for node in node1 node2; do ssh root@$node systemctl restart sublet-agent; sleep 0.3; done")
	}
	survived("more restarts")
	checkUsers()
	if kills := s.sh("sublet containers killed"); regexp.MustCompile("lease_expired|node_lost|node_fault").MatchString(kills) {
		t.Fatal(kills)
	}

	off := s.path("node1/var/lib/sublet/agent/off")
	s.sh("sublet drain node1 --within 10s --wait; ssh root@node1 sublet agent off; ssh root@node1 apt-get remove -y sublet")
	if _, err := os.Stat(off); err != nil {
		t.Error("removing the package has switched the node on again:", err)
	}
	s.sh("ssh root@node1 apt-get install -y ./sublet.deb; ssh root@node1 systemctl enable --now sublet-agent")
	linuxtest.Eventually(t, "node1 is back", func() bool { return strings.Contains(s.sh("sublet nodes || true"), "\nnode1 ") })
	// So that no folder is where it would be by default.
	s.sh(fmt.Sprintf("sublet drain node2 --within 10s --wait; mv %[1]s/agent %[1]s/elsewhere", s.path("node2/var/lib/sublet")))
	s.follow("operating.md: Uninstall")
	for name, n := range s.nodes {
		_, err := os.Stat(n.RunDir)
		if groups := n.Scope.Parent.Children(); !slices.Equal(groups, []string{"web"}) || !os.IsNotExist(err) {
			t.Errorf("%s is left with the cgroups %v, or with %s", name, groups, n.RunDir)
		}
	}
	if files, processes := s.leftovers(), s.processes(); len(files)+len(processes) > 0 {
		t.Errorf("left behind: %v %v", files, processes)
	}
	for section := range s.unread {
		t.Errorf("the commands in %q were not run", section)
	}
}

func (s *site) submit(flags string, steps ...string) (id string) {
	s.t.Helper()
	return strings.TrimSpace(s.sh(fmt.Sprintf("sublet run --detach --cpu 0.1 %s -- %s", flags, strings.Join(linuxtest.Load(steps...), " "))))
}

// keepUsersBusy has a few users run one task after another. The function that it returns stops them, and checks that
// no command failed and that each task ran exactly once.
func (s *site) keepUsersBusy() func() {
	n := s.nodes["node1"]
	task := strings.Join(linuxtest.Load("append="+n.File("task-$user-$i"), "say=ran", "exit=0"), " ")
	s.sh(fmt.Sprintf(`users=; for user in 1 2 3 4; do (
		for ((i = 0; ; i++)); do
			[ ! -e stop ] || break
			sublet run --cpu 0.05 --memory 16Mi -- %s || echo "task $user-$i failed with $?"
		done >>users.out 2>&1
	) & users+=" $!"; done`, task))
	return func() {
		out := s.sh("touch stop; wait $users; cat users.out")
		out = regexp.MustCompile(`sublet: task \d+ is waiting for a node with room; 'sublet explain task \d+' says why\n`).ReplaceAllString(out, "") // That is only time.
		files := must(filepath.Glob(n.File("task-*")))
		s.t.Logf("meanwhile, users ran %d tasks", len(files))
		if len(files) == 0 || out != strings.Repeat("ran\n", len(files)) {
			s.t.Errorf("besides their %d lines of output, the users saw:\n%s", strings.Count(out, "ran\n"), strings.ReplaceAll(out, "ran\n", ""))
		}
		for _, file := range files {
			if read(file) != "ran\n" {
				s.t.Errorf("%s did not run exactly once", filepath.Base(file))
			}
		}
	}
}

func (s *site) await(what, commands, text string) {
	s.t.Helper()
	linuxtest.Eventually(s.t, what, func() bool { return strings.Contains(s.sh("{ "+commands+"; } || sleep 0.2"), text) })
}

// jobsAtRisk returns the lines of that metric. Only the leading scheduler has it, and only while a job has a finish-by time.
func (s *site) jobsAtRisk() (lines string) {
	job := s.sh("sublet job submit --cpu 0.1 --memory 16Mi --finish-by 1h -- sleep 600 2>/dev/null")
	metric := regexp.MustCompile(`(?m)(^.*sublet_scheduler_jobs_at_risk.*\n)+`)
	linuxtest.Patiently(s.t, "a scheduler counts the jobs at risk", func() bool {
		for _, server := range []string{"server1", "server2", "server3"} {
			lines += metric.FindString(s.page(server, 7419, "/metrics"))
		}
		return lines != ""
	})
	s.sh("sublet job cancel " + job)
	return lines
}

// checkMetrics compares what the running parts serve with what the alerts, the dashboard and the manual name.
func (s *site) checkMetrics() {
	served := s.jobsAtRisk()
	for _, port := range []int{7409, 7419, 7408, 7429} {
		machine := map[bool]string{true: "node1", false: "server1"}[port == 7429]
		linuxtest.Eventually(s.t, fmt.Sprint(machine, ":", port, " is ready"), func() bool { return s.page(machine, port, "/readyz") != "" })
		page := s.page(machine, port, "/metrics")
		if err := promtool(page, "check", "metrics"); err != nil {
			s.t.Error(err)
		}
		served += page
	}
	for _, name := range namedMetrics() {
		if !regexp.MustCompile("(?m)^(# TYPE )?" + name + "[ {]").MatchString(served) {
			s.t.Errorf("no part serves %s", name)
		}
	}
	for _, match := range regexp.MustCompile(`(?m)^# TYPE sublet_(broker|node|ledger|scheduler|authority)_(\w+)`).FindAllStringSubmatch(served, -1) {
		if _, table, _ := strings.Cut(read("../docs/monitoring.md"), "`sublet_"+match[1]+"_`"); !regexp.MustCompile("`" + match[2] + "[`{]").MatchString(table) {
			s.t.Errorf("docs/monitoring.md lacks sublet_%s_%s", match[1], match[2])
		}
	}
}
