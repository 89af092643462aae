//go:build linux

package daemon

import (
	"os"
	"slices"
	"testing"
)

func TestOneVisibleSettingShowsNoOtherAndALinkShowsNoKey(t *testing.T) {
	if _, err := os.Stat("/usr/local/etc"); err != nil {
		t.Skip("this test needs /usr/local/etc")
	}
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	c := newCluster(t, 2)
	c.shareNothing()
	certs := slices.Index(c.command, "--certs") + 1
	w.sh(`mount -t tmpfs -o mode=755 x /usr/local/etc; cd /usr/local/etc; mkdir checkout app; ln -s app/set linked
		for file in odbc.ini checkout/db.conf app/set; do echo text >$file; done; chmod -R a+rX .
		cd %s; mkdir data; cp -r %s data/keys; ln -s data/keys certs; chmod -R a+rX .`, w.files, c.command[certs])
	c.command[certs] = "/mnt/certs"
	c.command = append(c.command, "--visible=/usr/local/etc/odbc.ini,/usr/local/etc/linked,/mnt/data")
	c.launch()
	c.script("guest", "", "cat /usr/local/etc/odbc.ini /usr/local/etc/linked", "test ! -e /usr/local/etc/checkout", "! touch /usr/local/etc/new")
	c.script("thief", "", "ls /mnt/data", "! cat /mnt/data/keys/tls.key")
	c.hear("guest", "done")
	c.hear("thief", "done")
}
