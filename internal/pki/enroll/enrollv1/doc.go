// Package enrollv1 is the protocol by which certificates are given out and taken
// back, generated from enroll.proto.
package enrollv1

//go:generate sh -c "protoc -I ../../../.. --plugin=$(go tool -n protoc-gen-go) --plugin=$(go tool -n protoc-gen-connect-go) --go_out=paths=source_relative:../../../.. --connect-go_out=paths=source_relative,package_suffix,simple:../../../.. internal/pki/enroll/enrollv1/enroll.proto"
