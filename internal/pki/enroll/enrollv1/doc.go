// Package enrollv1 is the protocol by which certificates are given out and taken
// back, generated from enroll.proto.
package enrollv1
