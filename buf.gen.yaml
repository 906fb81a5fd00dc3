# The plugins come from go.mod, so they match the libraries that Ferry links.
version: v2
inputs:
  - directory: .
    exclude_paths: [tools/proto/buf]
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: paths=source_relative

  # Most services take and return plain messages.
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: [paths=source_relative, package_suffix, simple]
    exclude_types: [ferry.agent.v1.AgentService, ferry.ledger.v1.Ledger]

  # These two wrap theirs in connect.Request and connect.Response.
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: [paths=source_relative, package_suffix]
    types: [ferry.agent.v1.AgentService, ferry.ledger.v1.Ledger]
