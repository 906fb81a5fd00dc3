// Package throughput runs iperf3 between two TAPs, through Ferry and through a plain Linux
// bridge with VXLAN. It needs root.
//
// The forwarder and the guests' TAPs are the product's. A guest is a network namespace, and a pair of
// threads copies its frames to and from its TAP, as vhost-net would. Real guests are in test/hosts.
package throughput
