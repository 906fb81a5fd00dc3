// Package agentv1 is the protocol between the controller and an agent,
// generated from agent.proto.
package agentv1

//go:generate sh -c "protoc -I ../../.. --plugin=$(go tool -n protoc-gen-go) --plugin=$(go tool -n protoc-gen-connect-go) --go_out=paths=source_relative:../../.. --connect-go_out=paths=source_relative,package_suffix:../../.. internal/agent/agentv1/agent.proto"
