// Package test runs Ferry as its users do: the real binary, in whole labs.
//
// The tests need root. They assert safety, outcomes and counts, and never
// milliseconds. A test that fails keeps its lab's logs and record, and says where.
package test
