.PHONY: ferry test generate

ferry:
	go build -o ferry ./cmd/ferry

# test installs what the tests need, and runs them all. It needs root.
test:
	.ci/install
	test -z "$$(gofmt -l .)"
	go vet ./...
	go tool staticcheck ./...
	go test -race ./cmd/... ./internal/...

# generate needs protoc, clang and libbpf's headers. Its output is checked in.
generate:
	go generate ./...
