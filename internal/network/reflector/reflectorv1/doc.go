// Package reflectorv1 is the protocol between the controller and a reflector,
// generated from reflector.proto.
package reflectorv1

//go:generate sh -c "protoc -I ../../../.. --plugin=$(go tool -n protoc-gen-go) --plugin=$(go tool -n protoc-gen-connect-go) --go_out=paths=source_relative:../../../.. --connect-go_out=paths=source_relative,package_suffix,simple:../../../.. internal/network/reflector/reflectorv1/reflector.proto"
