package fleet

import "testing"

func TestCPUFlagsThatKeepAGuestFromMoving(t *testing.T) {
	for cpu, refused := range map[string]bool{
		"Nehalem": false, "EPYC,-svm": false, "Nehalem,vmx=off,+aes": false, "Nehalem,+invtsc,tsc-frequency=2000000000": false,
		"Nehalem,+vmx": true, "Nehalem,vmx": true, "Nehalem,+aes,svm=on": true, "Nehalem,svm=yes": true, "Nehalem,+vmx,vmx=off": true, "Nehalem,+invtsc": true,
	} {
		if err := (Guest{CPU: cpu}).CheckCPUFlags(); (err != nil) != refused {
			t.Errorf("%s gave %v", cpu, err)
		}
	}
}

func TestMachinesThatHaveTunnelOffloads(t *testing.T) {
	for machine, want := range map[string]bool{"pc-q35-7.2": false, "pc-q35-10.1": false, "pc-q35-rhel9.6.0": false, "pc-q35-10.2": true, "pc-q35-11.0": true} {
		if (Guest{Machine: machine}).HasTunnelOffloads() != want {
			t.Errorf("%s: want %t", machine, want)
		}
	}
}
