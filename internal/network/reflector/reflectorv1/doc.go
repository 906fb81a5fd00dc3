// Package reflectorv1 is the protocol between the controller and a reflector,
// generated from reflector.proto.
package reflectorv1
