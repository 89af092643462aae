package child_test

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/kit/child"
)

// TestMain doubles as the child: it answers each line with its own CPUs.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "child" {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			fmt.Println(lines.Text(), child.CPUs())
		}
		return
	}
	m.Run()
}

func TestChildIsPinnedFrozenMeasuredAndFinished(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux pins and measures a process")
	}
	all, said := child.CPUs(), make(chan string, 2)
	last := all[len(all)-1:]
	p, err := child.Start(child.Spec{Args: []string{"child"}, CPUs: last, Line: func(line []byte) { said <- string(line) }})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	if err := p.Send(1); err != nil {
		t.Fatal(err)
	}
	if got, want := <-said, fmt.Sprint("1 ", last); got != want || len(child.CPUs()) != len(all) {
		t.Errorf("the child said %q, want %q; the parent has CPUs %v of %v", got, want, child.CPUs(), all)
	}
	if _, rss := p.Usage(); rss == 0 {
		t.Error("a running child holds no memory")
	}

	p.Freeze(true)
	if err := p.Finish(time.Minute); err != nil {
		t.Errorf("a frozen child did not finish by itself: %v", err)
	}
	if cpu, rss := p.Usage(); cpu == 0 || rss != 0 {
		t.Errorf("an ended child has used %v and holds %v", cpu, rss)
	}
}
