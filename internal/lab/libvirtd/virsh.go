package libvirtd

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/sandbox"
)

// This file is what `virsh migrate` needs of a lab, when a benchmark compares Ferry with it.

const (
	tlsDir  = sandbox.RunDir + "/libvirt-tls"
	tlsName = "lab"
)

// ZstdFlags have a migration with --parallel compress its pages.
var ZstdFlags = []string{"--compressed", "--comp-methods", "zstd", "--comp-zstd-level", "1"}

// CheckZstd fails unless virsh knows ZstdFlags.
func CheckZstd() error {
	help, err := exec.Command("virsh", "help", "migrate").Output()
	if err == nil && !bytes.Contains(help, []byte("--comp-zstd-level")) {
		return errors.New("this virsh cannot migrate with zstd, which takes libvirt 9.4")
	}
	return err
}

// Migrate moves a domain with `virsh migrate --live`, to the daemon of the host with that address.
func (d Daemon) Migrate(ctx context.Context, domain string, to Daemon, at netip.Addr, flags ...string) error {
	return d.Virsh(ctx, append([]string{"migrate", "--live", "--persistent", "--undefinesource", domain, to.URI(), "--migrateuri", fmt.Sprint("tcp://", at)}, flags...)...)
}

// EnableTLS gives every daemon of the lab the same certificates, and returns the flags with which Migrate uses them.
func EnableTLS() (flags []string, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	from, until := time.Now().Add(-time.Hour), time.Now().AddDate(0, 1, 0)
	authority := &x509.Certificate{Subject: pkix.Name{CommonName: "authority"}, NotBefore: from, NotAfter: until, BasicConstraintsValid: true, IsCA: true, KeyUsage: x509.KeyUsageCertSign}
	host := &x509.Certificate{Subject: pkix.Name{CommonName: tlsName}, NotBefore: from, NotAfter: until, BasicConstraintsValid: true, DNSNames: []string{tlsName}}
	authorityBytes, authorityErr := x509.CreateCertificate(rand.Reader, authority, authority, key.Public(), key)
	hostBytes, hostErr := x509.CreateCertificate(rand.Reader, host, authority, key.Public(), key)
	keyBytes, keyErr := x509.MarshalPKCS8PrivateKey(key)
	write := func(name, kind string, contents []byte) error {
		return os.WriteFile(filepath.Join(tlsDir, name+".pem"), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: contents}), 0o600)
	}
	err = errors.Join(authorityErr, hostErr, keyErr, write("ca-cert", "CERTIFICATE", authorityBytes))
	for _, side := range []string{"client", "server"} {
		err = errors.Join(err, write(side+"-cert", "CERTIFICATE", hostBytes), write(side+"-key", "PRIVATE KEY", keyBytes))
	}
	return []string{"--tls", "--tls-destination", tlsName}, err
}

// Flood joins a bridge of the calling thread's namespace to those of other hosts, by VXLAN that floods
// and learns. That is the usual network of plain QEMU. Its port is not Ferry's, so a host can have both.
func Flood(bridge netlink.Link, self netip.Addr, hosts []netip.Addr) error {
	tunnel := &netlink.Vxlan{LinkAttrs: netlink.LinkAttrs{Name: "tunnel"}, VxlanId: 1, SrcAddr: self.AsSlice(), Port: 8472, Learning: true}
	err := errors.Join(netlink.LinkAdd(tunnel), netlink.LinkSetMaster(tunnel, bridge), netlink.LinkSetUp(tunnel))
	for _, peer := range hosts {
		if peer != self {
			err = errors.Join(err, netlink.NeighAppend(&netlink.Neigh{
				LinkIndex: tunnel.Index, Family: unix.AF_BRIDGE, State: netlink.NUD_PERMANENT, Flags: netlink.NTF_SELF,
				IP: peer.AsSlice(), HardwareAddr: make(net.HardwareAddr, 6), // where to flood
			}))
		}
	}
	return err
}
