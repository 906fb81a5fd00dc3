.PHONY: ferry package check lint generated-is-current unit simulation test timed-units core-labs other-labs stress test-ci compile raced-units plain-units test-long test-debian13 test-simulation test-hosts test-upgrade test-all audit record-release vulnerabilities rig bench bench-faults bench-disk bench-network bench-pause generate generate-proto generate-ebpf docs

# Tests share out the machine's cores, so two targets must not run at once.
.NOTPARALLEL:

ferry:
	go build -o ferry ./cmd/ferry

# package builds a static binary and a Debian package of it. It needs only Go. Without Git, the
# version names no commit.
OUT = out
COMMIT = $(shell TZ=UTC git log -1 --format=%cd.%h --date=format-local:%Y%m%d%H%M%S 2>/dev/null)
package:
	CGO_ENABLED=0 go build -trimpath -buildvcs=false -ldflags '-s -w -X github.com/tallowmere/ferry/internal/daemon.commit=$(COMMIT)' -o $(OUT)/ferry ./cmd/ferry
	deploy/debian/build $(OUT)/ferry $(OUT)/ferry.deb

TOOL = go tool -modfile=tools/go.mod
UNITS = ./api/... ./cmd/... ./internal/...

# Four files divide the tests into sets. Each list is used once to select tests and once
# to leave the same tests out, so no test can fall between two sets.
patterns = $(shell grep '^Test' $(1) | paste -sd '|')
CORE_LABS = $(call patterns,test/core.txt)
LONG_LABS = $(call patterns,test/long.txt)
ROOT_TESTS = $(call patterns,test/needs-root.txt)
TIMED_TESTS = $(call patterns,test/timed.txt)
packages = $(shell grep '^\./' $(1))
units-but = $(filter-out $(call packages,$(1)),$(subst $(shell go list -m),.,$(shell go list $(UNITS))))

# Unit tests that run real daemons stall on crowded cores, so each package gets eight, unless that leaves only one.
PACKAGES_AT_ONCE = $(shell n=$$(($$(nproc) / 8)); echo $$((n > 2 ? n : 2)))

# The tests' harness decides how many labs run at once.
LABS = go test -count=1 -parallel 256 -timeout 3h

# check is the quick check before a commit. It needs no root, and nothing but Go.
check: lint generated-is-current unit simulation

# errcheck exempts Close, which can lose data only for a file that was written. Check it
# there, or use system/durable.
lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet ./...
	$(TOOL) staticcheck ./...
	$(TOOL) errcheck -ignoretests -ignore '^Close$$' -exclude tools/errcheck-exclude.txt ./...
	$(TOOL) buf lint
	$(TOOL) buf build --output - | $(TOOL) buf breaking - --against test/released/protos.binpb.gz

# Compiling eBPF needs clang, so the object is checked by the hashes that generate-ebpf records.
generated-is-current:
	@fresh=$$(mktemp -d) && trap 'rm -r "$$fresh"' EXIT && $(TOOL) buf generate --output "$$fresh" && \
	for file in $$(cd "$$fresh" && find . -type f); do \
		cmp -s "$$fresh/$$file" "$$file" || { echo "$$file is out of date; run: make generate-proto"; exit 1; }; \
	done
	@(cd internal/network/forwarder && sha256sum --check --quiet forward.sha256) && \
		(cd internal/network/guesttap && sha256sum --check --quiet splice.sha256) && \
		(cd internal/vm/notes/probe && sha256sum --check --quiet requests.sha256) && \
		(cd internal/lab/topology && sha256sum --check --quiet steer.sha256) || \
		{ echo "the eBPF object does not match its source; run: make generate-ebpf"; exit 1; }

unit:
	@echo "go test (the unit tests that need no root)"
	@go test -timeout 30m -skip '$(ROOT_TESTS)' $(call units-but,test/needs-root.txt)

# simulation plays a few seconds of docs/simulation.md.
simulation:
	go test ./test/simulation -run 'TestSimulation|TestEveryWrongAnswerCanBePlanted|TestADeadlineIncludesTheWait|TestARackIsNotSafe|TestNoVerdictBecomesBetter|TestADrainThatHasEmptied|TestAnyLeaderFinishes|TestARolloutKeepsItsWindows|TestAnExtendedJob|TestARackStaysClosedUnderACommandThatIts'

# test runs every unit test, and covers every promise on real labs. It needs root, and
# installs the Debian packages that the tests need.
test:
	.ci/install
	go test -count=1 -timeout 30m -p $(PACKAGES_AT_ONCE) -skip '$(TIMED_TESTS)' $(UNITS)
	$(MAKE) timed-units core-labs

timed-units:
	go test -count=1 -p 1 -run '$(TIMED_TESTS)' $(call packages,test/timed.txt)

core-labs:
	@echo "go test (the lab tests in test/core.txt)"
	@$(LABS) -run '$(CORE_LABS)' ./test

# test-all is everything.
test-all: test-ci test-long test-debian13 test-simulation test-hosts

# test-ci is the gate, which .ci/run runs. It compiles first, since compilers stall a virtual machine.
test-ci:
	.ci/install
	@test/stages lint,compile,generated-is-current,simulation raced-units,plain-units timed-units core-labs other-labs

other-labs:
	@echo "go test (the lab tests that are in neither test/core.txt nor test/long.txt)"
	@$(LABS) -skip '$(CORE_LABS)|$(LONG_LABS)' ./test

# stress repeats the tests that RUN names while random processes of theirs stand still. STALL takes the flags of test/stall.
PACKAGE = ./test
COUNT = 10
stress:
	$(if $(RUN),,$(error name the tests, as in: make stress RUN=TestDrains))
	.ci/install
	go build -o $(OUT)/stall ./test/stall
	$(LABS) -count=$(COUNT) -exec '$(abspath $(OUT))/stall $(STALL)' -run '$(value RUN)' $(PACKAGE)

# The gate runs each unit test under the race detector. It runs a package without the detector only
# if test/long.txt lists it, or if the detector leaves some of its tests out.
PLAIN_UNITS = $(sort $(call packages,test/long.txt) $(patsubst %/,%,$(dir $(shell grep -rlE '^//go:build .*!race' $(UNITS:/...=)))))

compile:
	@go test -race -run '^$$' $(call units-but,test/long.txt) >/dev/null
	go test -run '^$$' $(PLAIN_UNITS) ./test >/dev/null

raced-units:
	@echo "go test -race (the packages that are not in test/long.txt)"
	@go test -count=1 -race -timeout 30m -p $(PACKAGES_AT_ONCE) -skip '$(TIMED_TESTS)' $(call units-but,test/long.txt)

plain-units:
	go test -count=1 -timeout 30m -p 1 -skip '$(TIMED_TESTS)' $(PLAIN_UNITS)

# ./test shares out every core, so the audit's labs run after it.
test-long:
	.ci/install
	go test -race -timeout 30m -p 1 $(call packages,test/long.txt)
	go test -race -p 1 -run '$(TIMED_TESTS)' $(call packages,test/timed.txt)
	@echo "go test (the lab tests in test/long.txt)"
	@$(LABS) -run '$(LONG_LABS)' ./test
	$(LABS) -run TestNoBootInADomainsHistoryLosesAWrite ./test -history-boots 1000
	@echo "go test (the audit, and the other packages under test)"
	@go test -count=1 -timeout 3h -p 1 -parallel $(PACKAGES_AT_ONCE) $(filter-out %/test %/hosts %/simulation,$(shell go list ./test/...))

# test-debian13 runs the tests of guests and domains again, on QEMU 10 and libvirt 11.
GUEST_FILES = $(filter-out test/versions_test.go,$(shell grep -liE 'linux|qemu|libvirt|diskGuest' test/*_test.go))
GUEST_LABS = $(shell sed -nE 's/^func (Test\w+).*/^\1$$/p' $(GUEST_FILES) | paste -sd '|')
test-debian13:
	.ci/install
	test/debian13/run go test -count=1 -timeout 30m -p $(PACKAGES_AT_ONCE) ./internal/vm/...
	@echo "go test (the lab tests of guests and domains, on Debian 13's programs)"
	@test/debian13/run $(LABS) -run '$(GUEST_LABS)' ./test

test-simulation:
	go test -count=1 -timeout 3h ./test/simulation -steps 1000000
	GOGC=25 go test -count=1 -timeout 3h ./internal/move/handover -run TestEveryHistory -deep

test-hosts: rig
	@echo "go test (the tests on real hosts)"
	@$(LABS) ./test/hosts

# audit plays every episode and story of test/audit, AT_ONCE labs at a time. Give each lab two cores.
SEED = 1
AT_ONCE = 2
audit:
	.ci/install
	go test -count=1 -v -timeout 3h -parallel $(AT_ONCE) ./test/audit -args -stories . -seed $(SEED)

# test-upgrade is one of test-hosts. It upgrades a fleet from the package of an earlier commit.
FROM = HEAD^
test-upgrade: rig
	@$(LABS) ./test/hosts -v -run TestAFleetIsUpgradedUnder -from '$(FROM)'

# record-release notes what later versions must stay compatible with. Run it only for a release.
record-release:
	$(TOOL) buf build --exclude-source-info --output test/released/protos.binpb.gz
	go test ./cmd/ferry -run LastRelease -record-release

# vulnerabilities needs vuln.go.dev, so no other target runs it.
vulnerabilities:
	go run golang.org/x/vuln/cmd/govulncheck@v1.10.0 ./...

# rig builds the image of the real hosts, unless it is cached.
rig:
	.ci/install
	go run ./test/rig/cmd

# bench plays a scenario, and repeats its silence and its wire ratio last. A
# speed limit that is missed is reported, and only a broken safety promise fails.
SCENARIO = rack-slice
bench: SHELL = bash
bench: ferry
	@mkdir -p out/$(dir $(SCENARIO))
	@set -o pipefail; ./ferry lab run scenarios/$(SCENARIO).yaml --judge safety --report out/$(SCENARIO).json | tee out/$(SCENARIO).txt; \
	verdict=$$?; echo; sed -nE 's/^silence +[a-z]+ +/silence: /p' out/$(SCENARIO).txt; \
	sed -nE 's/.* ([0-9.]+) times the wire bound.*/wire ratio: \1/p' out/$(SCENARIO).txt; exit $$verdict

# bench-faults strikes sixty paused VMs, and fails if any is silent for 50 ms.
bench-faults: ferry
	@verdict=0; for file in scenarios/faults/*.yaml; do ./ferry lab run $$file || verdict=1; done; exit $$verdict

# bench-network compares one TCP flow between two TAPs with a plain Linux bridge and VXLAN.
bench-network:
	go test ./test/throughput -run '^$$' -bench OneFlow -benchtime 7x

# bench-disk compares a guest's disk under Ferry and under plain QEMU. It takes about five minutes, and 10 GB of /var/tmp.
bench-disk:
	.ci/install
	go test ./test -run '^$$' -bench '^BenchmarkDisk$$' -benchtime 1x

# bench-pause lists the pauses of two real guests in ms: how long no copy ran, and the source's account of its parts.
bench-pause:
	@$(MAKE) --no-print-directory bench SCENARIO=linux-pause
	@jq -c '.moves[] | {vm, stopped_ms, pause_ms}' out/linux-pause.json

# Generated code is checked in.
generate: generate-proto generate-ebpf

generate-proto:
	$(TOOL) buf generate

# generate-ebpf needs clang and libbpf's headers.
generate-ebpf:
	go generate ./internal/network/forwarder ./internal/network/guesttap ./internal/vm/notes/probe ./internal/lab/topology

# docs rewrites the references from the code. The metrics' needs a lab, and so root.
docs:
	go test ./internal/cli -run Reference -update
	go test ./cmd/ferry -run Readme -update
	go test ./test -run Metrics -update
