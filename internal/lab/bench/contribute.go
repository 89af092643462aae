package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"time"

	"sublet.example/sublet/internal/lab/judge/history"
)

// contribute is the whole run of a part that is not the centre.
func (r *Run) contribute(ctx context.Context) error {
	c := courier{r, &http.Client{Transport: &http.Transport{TLSClientConfig: r.credentials.ClientTLS()}}}
	checkClock := c.watchClock(ctx)
	_, err := r.perform(ctx, func(ctx context.Context) error { return c.call(ctx, http.MethodGet, endResult, nil, io.Discard) })
	if err = cmp.Or(err, checkClock()); err == nil {
		err = c.deliver(ctx)
	}
	// Being told to stop is no failure of the run: that is one way to lose a server's machine.
	if err != nil && (len(r.nodes) > 0 || !errors.Is(err, context.Canceled)) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
		defer cancel()
		_ = c.put(ctx, failureResult, []byte(err.Error())) // The caller is told in any case.
	}
	return err
}

// courier carries one part's results to the centre.
type courier struct {
	*Run
	client *http.Client
}

func (c courier) deliver(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, accountsWithin+summariesWithin)
	defer cancel()
	if len(c.servers) > 0 {
		account, err := json.Marshal(c.account)
		if err != nil {
			return err
		}
		if err := c.put(ctx, accountResult, account); err != nil {
			return err
		}
	}
	if len(c.nodes) == 0 {
		return nil
	}
	if err := c.fetchSlice(ctx); err != nil {
		return err
	}
	c.say("judging this part's nodes")
	summary, err := judgeDirs(ctx, c.scope(), c.history, c.sliceDir(c.index))
	if err != nil {
		return err
	}
	file := filepath.Join(c.dir, summaryResult)
	if err := summary.Save(file); err != nil {
		return err
	}
	saved, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	return c.put(ctx, summaryResult, saved)
}

// fetchSlice keeps the slice apart from the history, or checking all parts' folders together would count it twice.
func (c courier) fetchSlice(ctx context.Context) error {
	if err := os.MkdirAll(c.sliceDir(c.index), 0o700); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(c.sliceDir(c.index), sliceResult+history.Extension))
	if err != nil {
		return err
	}
	return errors.Join(c.call(ctx, http.MethodGet, sliceResult, nil, file), file.Close())
}

func (c courier) put(ctx context.Context, result string, body []byte) error {
	return c.call(ctx, http.MethodPut, result, body, io.Discard)
}

func (c courier) call(ctx context.Context, method, result string, body []byte, reply io.Writer) error {
	url := fmt.Sprintf("https://%s/%s/%d", c.plan.address(centre, 0), result, c.index)
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	_, err = io.Copy(reply, response.Body)
	return err
}
