// Package ferryv1 is Ferry's public API, which the controller serves: the
// messages and service generated from the .proto files here, the words that
// their string fields hold, and conversions to and from package fleet.
//
// Finding the leading controller and riding out a failover are left to package
// client.
package ferryv1
