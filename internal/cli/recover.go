package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func init() { verbs = append(verbs, recoverCommand) }

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover [VM]",
		Short: "Bring back a VM that is in doubt or lost",
		Long: `A VM is in doubt when the destination host of its move vanished just as it took
over. Ferry cannot know whether the VM ran there, so the source host keeps a
paused copy. There are two ways to bring the VM back on the source:

  --boot    Discard the paused memory, and boot the VM again. The guest finds its
            disk as after a power cut. This is the safe choice for a VM with a
            disk, and the only one for a lost VM, of which no copy is left.
            It is refused for a libvirt domain: boot a lost one with "ferry vm start".
  --resume  Resume the paused memory. Whatever the VM did in memory on the
            destination is lost. This is the default for a VM without a disk.

The older memory would corrupt a disk that the VM has written on the destination. So
Ferry refuses --resume unless the storage shows that the disk is unchanged, and that
no other copy has it.

Either way, the destination must not be running the VM. Ferry checks that by itself
if the destination has rebooted. Otherwise power it off, and pass --fenced.

WARNING: Only a fence agent can check --fenced for a host that answers nobody. Without
one, two copies of the VM will run if the destination is cut off and still has power.

A VM can neither start nor resume if a host vanished just as its local disks changed
hands. Power that host on, and the disks' move ends by itself. If the host is lost for
good, declare it down, and name it in --lose-writes. The other host's copy then becomes
the true one.

After the store has restarted or been restored, a stopped VM with local disks waits for
every host that has not answered since, because any of them may have a newer copy. Name
such a host in --lose-writes too. Without a VM, that frees all the VMs that wait so.`,
		Example: "  ferry recover db --boot\n  ferry recover db --boot --fenced",
	}
	var request ferryv1.RecoverVMRequest
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if request.LoseWrites != "" && len(args) == 0 {
			return nil
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
	// --boot and --resume each get a VM that is in doubt running again. Both are off because each loses something, and
	// the operator must choose. Use --boot if the disk may have been written since the pause, and --resume to keep the
	// memory if it has not. The gain was not measured. See journal/bugs/bug-07-resume-on-a-used-disk.md.
	cmd.Flags().BoolVar(&request.Boot, "boot", false, "discard the VM's memory, and boot it again")
	cmd.Flags().BoolVar(&request.Resume, "resume", false, "resume the paused memory, if the VM's disk has not been written since the pause")
	// --fenced recovers a VM without waiting for its destination to reboot. It is off because Ferry cannot verify it,
	// and a false claim runs a VM twice. Turn it on only once you have seen that host powered off. The gain was not
	// measured. See journal/bugs/bug-75-recover-after-a-restart.md.
	cmd.Flags().BoolVar(&request.Fenced, "fenced", false, "state that you have confirmed that the destination is powered off")
	// --lose-writes frees a VM whose local disks wait for a dead host. It is off because that host may hold
	// flushed writes. Turn it on only if the host will not come back. See journal/local-disks.md.
	cmd.Flags().StringVar(&request.LoseWrites, "lose-writes", "", "give up this `host`'s copy of the VM's local disks, with any writes that only it has")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		if len(args) == 0 {
			return giveUpHost(ctx, c, &request)
		}
		if request.Name = args[0]; request.Name == "" {
			return errors.New("the VM's name is empty")
		}
		recovered, err := c.RecoverVM(ctx, &request)
		if err != nil {
			return err
		}
		return c.print(vmJSON(recovered.Vm), func(w io.Writer) {
			if request.LoseWrites != "" {
				showTrueDisk(w, recovered)
			} else {
				showRecovery(w, recovered)
			}
		})
	})
}

func giveUpHost(ctx context.Context, c *console, request *ferryv1.RecoverVMRequest) error {
	if _, err := c.RecoverVM(ctx, request); err != nil {
		return err
	}
	return c.print(map[string]string{"given_up": request.LoseWrites}, func(w io.Writer) {
		fmt.Fprintf(w, "VMs may now start without whatever copies of their local disks the store has forgotten on %s\n", request.LoseWrites)
	})
}

func showTrueDisk(w io.Writer, recovered *ferryv1.RecoverVMResponse) {
	vm, name := recovered.Vm, recovered.Vm.Spec.Name
	if recovered.LostWrites {
		fmt.Fprintf(w, "the disks of %s on %s are the true ones now\n", name, vm.Host)
	} else {
		fmt.Fprintf(w, "both hosts have answered, so the move of the disks of %s has ended, and no writes were given up\n", name)
	}
	if vm.State == ferryv1.InDoubt {
		fmt.Fprintf(w, "  try: ferry recover %s --resume --fenced\n", name)
	} else if !ferryv1.Runs(vm.State) {
		fmt.Fprintf(w, "  try: ferry vm start %s\n", name)
	}
}

func showRecovery(w io.Writer, recovered *ferryv1.RecoverVMResponse) {
	vm, name := recovered.Vm, recovered.Vm.Spec.Name
	switch {
	case recovered.Booted:
		fmt.Fprintf(w, "recovered: %s has been booted again on %s, at sequence %d\n", name, vm.Host, vm.Sequence)
		fmt.Fprintln(w, "  Everything that the VM held only in memory is lost, as after a power cut.")
	case recovered.Resumed:
		fmt.Fprintf(w, "recovered: %s runs on %s at sequence %d, from the moment when it was paused\n", name, vm.Host, vm.Sequence)
		fmt.Fprintln(w, "  If the VM ran on the destination, what it did in memory there is lost, even work that it confirmed to its clients.")
		if disk := vm.Spec.GetQemu().GetDisk(); disk != "" {
			fmt.Fprintf(w, "  WARNING: any writes that it made to %s there remain. If it made some, its file systems are now at risk: check them.\n", disk)
		}
	default:
		fmt.Fprintf(w, "%s is not in doubt: it runs on %s, and nothing was changed\n", name, vm.Host)
		return
	}
	fmt.Fprintf(w, "  If a drain or move of %s is still running, it will try again. To prevent that, find the job in `ferry history %[1]s`, and run `ferry cancel JOB`.\n", name)
}
