package hosts

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/test/rig"
)

func TestPostgreSQLSurvivesTwentyMoves(t *testing.T) {
	t.Parallel()
	t.Run("raw", func(t *testing.T) { testPostgreSQL(t, debianRaw, "debian.img", "raw") })
	t.Run("qcow2", func(t *testing.T) { testPostgreSQL(t, debianQcow2, "debian.qcow2", "qcow2") })
}

func testPostgreSQL(t *testing.T, flags, image, format string) {
	c := newCluster(t, "r0h0", "r1h0")
	db := &database{guest: c.createGuest("db", "r0h0", flags), here: "r0h0", there: "r1h0"}
	db.startServer()
	db.startClients()

	for n := 1; n <= 20; n++ {
		switch n {
		case 6:
			db.cutDestinationsPower()
		case 11:
			db.upgradeAgents()
		}
		if n%4 == 0 {
			db.prepareAndDrain()
		} else {
			db.move()
		}
		db.arrived(n)
	}
	committed := db.stopClients()
	db.checkRows(committed)
	c.run("ferry audit")

	// So far the guest's memory could have hidden a write that never reached the disk.
	db.cutOwnPower()
	db.startServer()
	db.checkRows(committed)
	db.run("/usr/lib/postgresql/*/bin/pg_amcheck -U postgres --heapallindexed --parent-check postgres")
	c.logf("pg_amcheck is clean")
	db.run("(sleep 0.2; poweroff) >/dev/null 2>&1 &")
	c.on(addressOf[db.here], "while pgrep qemu-system; do sleep 0.2; done")
	checkFilesystem(c, image, format)
}

// A database is the Debian guest, which moves to and fro between two hosts.
type database struct {
	*guest
	here, there string
}

func (db *database) startServer() {
	db.cluster.t.Helper()
	db.run("/usr/local/sbin/rig-postgresql start")
	db.cluster.logf("PostgreSQL is ready")
}

// watchClock reads the guest's clock twenty times a second, until the table `stop` has a row.
const watchClock = `
do $$ declare earlier timestamptz; later timestamptz := clock_timestamp();
begin
	while not exists (select from stop) loop
		perform pg_sleep(0.05);
		earlier := later;
		later := clock_timestamp();
		assert later >= earlier, format('the clock went back from %s to %s', earlier, later);
		commit;
	end loop;
end $$`

// startClients starts pgbench and the clock's watcher on the gateway. Neither ever
// connects again, and each fails if its connection drops.
func (db *database) startClients() {
	db.cluster.t.Helper()
	db.query("create table stop ()")
	db.cluster.on(gateway, `
		cat >/root/clock.sql <<'END'%s
END
		start() {
			unit=$1; shift
			systemd-run --service-type exec --quiet --unit $unit --remain-after-exit -p NetworkNamespacePath=/run/netns/client \
				-p StandardOutput=file:/root/$unit.log -E PGHOST=%s -E PGUSER=postgres "$@"
		}
		start clock /usr/lib/postgresql/*/bin/psql -v ON_ERROR_STOP=1 -f /root/clock.sql
		start pgbench /usr/lib/postgresql/*/bin/pgbench --no-vacuum --client 2 --protocol prepared --progress 1 --time 86400`, watchClock, db.ip)
	db.awaitCommit()
}

// stopClients returns the number of transactions that pgbench saw committed.
func (db *database) stopClients() int {
	c := db.cluster
	c.t.Helper()
	db.query("insert into stop default values")
	report := c.on(gateway, `
		systemctl kill --signal ALRM pgbench # as if its time were up
		trap 'grep -hv ^progress /root/pgbench.log /root/clock.log' EXIT
		for unit in pgbench clock; do
			while [ $(systemctl show -P SubState $unit) = running ]; do sleep 0.2; done
			systemctl --quiet is-active $unit
		done`)
	c.logf("%s", report)
	processed := regexp.MustCompile(`actually processed: (\d+)\nnumber of failed transactions: 0 `).FindStringSubmatch(report)
	if processed == nil {
		c.t.Fatal("pgbench reports failures, or no count")
	}
	return must.Get(strconv.Atoi(processed[1]))
}

func (db *database) query(sql string) string {
	db.cluster.t.Helper()
	return strings.TrimSpace(db.cluster.on(gateway, "ip netns exec client /usr/lib/postgresql/*/bin/psql -h %s -U postgres -Atc '%s'", db.ip, sql))
}

// awaitCommit waits until pgbench next reports that it has made commits.
func (db *database) awaitCommit() {
	db.cluster.t.Helper()
	db.cluster.on(gateway, `
		trap '[ $? = 0 ] || tail /root/pgbench.log /root/clock.log' EXIT
		seen=$(wc -l </root/pgbench.log)
		until tail -n +$((seen + 1)) /root/pgbench.log | grep ^progress | grep -qv ' 0.0 tps'; do
			sleep 0.2
			pgrep -x pgbench
		done
		pgrep -x psql`)
}

func (db *database) move() {
	db.cluster.t.Helper()
	db.cluster.logf("%s", db.cluster.run("ferry move db --to %s", db.there))
}

func (db *database) prepareAndDrain() {
	db.cluster.t.Helper()
	db.cluster.logf("%s", db.cluster.run("ferry drain %s --prepare; ferry drain %[1]s; ferry undrain %[1]s", db.here))
}

func (db *database) arrived(n int) {
	c := db.cluster
	c.t.Helper()
	db.here, db.there = db.there, db.here
	if vm := c.vm("db"); vm.Host != db.here {
		c.t.Fatalf("after move %d the guest is on %s, and not on %s", n, vm.Host, db.here)
	}
	db.awaitCommit()
}

// cutDestinationsPower strikes a host that holds a prepared copy of the guest.
func (db *database) cutDestinationsPower() {
	c := db.cluster
	c.t.Helper()
	c.run("ferry drain %s --prepare", db.here)
	c.CutPower(addressOf[db.there])
	db.awaitCommit()
	c.run("ferry cancel %s", db.here)
	db.powerOn(db.there)
	c.awaitState("db", "running")
}

// cutOwnPower strikes the guest's host, and boots the guest again from its disk.
func (db *database) cutOwnPower() {
	c := db.cluster
	c.t.Helper()
	c.CutPower(addressOf[db.here])
	db.powerOn(db.here)
	c.awaitState("db", "lost")
	c.run("ferry recover db --boot")
	db.here = c.vm("db").Host
	db.awaitShell()
}

func (db *database) powerOn(host string) {
	db.cluster.t.Helper()
	db.cluster.boot(addressOf[host])
	db.cluster.on(addressOf[host], "ferry doctor --wait 2m")
}

// upgradeAgents does as the installation guide says, with a new file of the same version. The
// guest's keeper goes on running the old file.
func (db *database) upgradeAgents() {
	c := db.cluster
	c.t.Helper()
	must.Do(c.t, wait.Each([]string{db.here, db.there}, func(host string) error {
		_, err := c.tryOn(addressOf[host], `
			dpkg --install ferry.deb
			sync
			systemctl restart ferry-agent
			ferry doctor --wait 2m`)
		return err
	}))
	c.logf("upgraded the agents")
}

// checkRows fails unless every committed transaction is there, and whole.
func (db *database) checkRows(committed int) {
	c := db.cluster
	c.t.Helper()
	got := db.query(`select count(*),
		sum(delta) - (select sum(abalance) from pgbench_accounts),
		sum(delta) - (select sum(tbalance) from pgbench_tellers),
		sum(delta) - (select sum(bbalance) from pgbench_branches) from pgbench_history`)
	if want := fmt.Sprint(committed, "|0|0|0"); got != want {
		c.t.Fatalf("the rows of history and the errors in the three balances are %s, and not %s", got, want)
	}
	c.logf("all %d transactions are there", committed)
}

// checkFilesystem runs e2fsck on the server's own copy of an image that no guest uses.
func checkFilesystem(c *cluster, image, format string) {
	c.t.Helper()
	c.logf("%s", c.on(rig.Storage, `
		modprobe nbd
		qemu-nbd --read-only --connect /dev/nbd0 --format %s %s/%s
		until [ -b /dev/nbd0p1 ]; do sleep 0.2; done
		e2fsck -fn /dev/nbd0p1`, format, rig.Export, image))
}
