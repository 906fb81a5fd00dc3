.PHONY: ferry test bench bench-faults generate docs

ferry:
	go build -o ferry ./cmd/ferry

# test installs what the tests need, and runs them all. It needs root.
UNITS = ./api/... ./cmd/... ./internal/...
test:
	.ci/install
	test -z "$$(gofmt -l .)"
	go vet ./...
	go tool staticcheck ./...
	go test -race -run '^$$' $(UNITS) >/dev/null # compile first: tests would stall beside the compilers
	go test -race -p 2 $(UNITS)
	go test ./internal/move/handover # the exploration is too slow under the race detector
	go test -count=1 -parallel 256 -timeout 3h ./test/...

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

# generate needs protoc, clang and libbpf's headers. Its output is checked in.
generate:
	go generate ./...

# docs rewrites the references from the code. The metrics' needs a lab, and so root.
docs:
	go test ./internal/cli -run Reference -update
	go test ./test -run Metrics -update
