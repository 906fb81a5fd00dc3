// Package ferryv1 is Ferry's public API, which the controller serves: the
// messages and service generated from the .proto files here, the words that
// their string fields hold, and conversions to and from package fleet.
//
// Finding the leading controller and riding out a failover are left to package
// client.
package ferryv1

//go:generate sh -c "cd ../../.. && protoc --plugin=$(go tool -n protoc-gen-go) --plugin=$(go tool -n protoc-gen-connect-go) --go_out=paths=source_relative:. --connect-go_out=paths=source_relative,package_suffix,simple:. api/ferry/v1/*.proto"
