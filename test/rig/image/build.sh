#!/bin/bash
# Builds the rig's image in the current directory, which holds a copy of this folder.
#
# The folders host/ and guest/ are laid over two Debian trees, which have the packages
# listed in host.packages and guest.packages. The results are:
#
#   host.img          the disk of every machine, with the guests' files in /srv/shared
#   vmlinuz, initrd   what a machine boots; vmlinuz-old and initrd-old are the older kernel's
#   key               the ssh key of every machine's root
set -euo pipefail
umask 022
export LC_ALL=C

# bootstrap NAME makes the tree NAME.root, from this machine's own apt sources.
bootstrap() {
	local sources packages codename
	sources=$(apt-get indextargets --format 'deb $(REPO_URI) $(RELEASE) $(COMPONENT)' 'Created-By: Packages' 'Origin: Debian' | sort -u)
	[ -n "$sources" ] || { echo "apt knows none of Debian's packages; run apt-get update" >&2 && exit 1; }
	packages=$(grep -v '^#' "$1.packages" | xargs | tr ' ' ,)
	codename=$(. /etc/os-release && echo "$VERSION_CODENAME")
	apt-config dump Acquire::http Acquire::https >"$1.apt" # this machine's proxies
	# INITRD=No: make_initrd makes one that boots far sooner under emulation.
	INITRD=No mmdebstrap --variant=apt --include="$packages" \
		--aptopt="$PWD/$1.apt" --aptopt='Acquire::Retries "5"' \
		--aptopt='Acquire::Check-Valid-Until "false"' --aptopt='Acquire::Check-Date "false"' \
		--dpkgopt='path-exclude=/usr/share/doc/*' --dpkgopt='path-exclude=/usr/share/locale/*' \
		--dpkgopt='path-exclude=/usr/lib/*/libLLVM*' --dpkgopt='path-exclude=/usr/lib/*/libz3*' \
		--dpkgopt='path-exclude=/usr/lib/postgresql/*/lib/bitcode/*' \
		--customize-hook="cp -r $PWD/$1/. \$1/ && chmod +x \$1/usr/local/sbin/*" \
		--customize-hook='unshare --net --pid --fork chroot $1 /usr/local/sbin/rig-customize' \
		"$codename" "$1.root" - <<<"$sources"
	rm -f "$1.root/etc/hostname" "$1.root/etc/resolv.conf"
}

# make_initrd VERSION SUFFIX makes an initrd of BusyBox, the virtio drivers and the script init.
make_initrd() {
	local version=$1 module n=10
	rm -rf initrd.root
	mkdir -p initrd.root/{bin,dev,proc,sys,tmp,modules,root}
	cp host.root/bin/busybox initrd.root/bin/
	install -m 755 init initrd.root/init
	for module in $(chroot host.root modprobe -S "$version" -a --show-depends virtio_pci virtio_net virtio_blk | awk '$1 == "insmod" && !seen[$2]++ {print $2}'); do
		xz -dcf "host.root$module" >"initrd.root/modules/$n.ko"
		n=$((n + 1))
	done
	(cd initrd.root && find . | bin/busybox cpio -o -H newc) >"initrd$2"
	install -m 644 "host.root/boot/vmlinuz-$version" "vmlinuz$2"
}

# make_guest_disk FILE makes a disk that boots as a cloud image does: through GRUB, from its one partition.
make_guest_disk() {
	cp initrd guest.root/boot/initrd
	chroot guest.root grub-mkimage -O i386-pc -p / -c /boot/grub.cfg -o /boot/core.img biosdisk part_msdos ext2 linux boot
	truncate -s 1025M "$1"
	echo '2048,,83,*' | sfdisk -q "$1"
	mke2fs -q -t ext4 -E offset=1048576,lazy_itable_init=0 -d guest.root "$1" 1024M
	dd status=none conv=notrunc if=guest.root/usr/lib/grub/i386-pc/boot.img of="$1" bs=440 count=1
	dd status=none conv=notrunc if=guest.root/boot/core.img of="$1" seek=1
}

bootstrap host &
host=$!
bootstrap guest
wait $host

make_initrd "$(ls -v host.root/lib/modules | tail -1)" ''
make_initrd "$(ls -v host.root/lib/modules | head -1)" -old
shared=host.root/srv/shared
mkdir -p $shared
cp vmlinuz initrd $shared/
make_guest_disk $shared/debian.img
qemu-img convert -O qcow2 $shared/debian.img $shared/debian.qcow2

ssh-keygen -q -t ed25519 -N '' -C rig -f key
install -D -m 600 key.pub host.root/root/.ssh/authorized_keys
mke2fs -q -t ext4 -E lazy_itable_init=0 -N 100000 -d host.root host.img 12G
rm -r --one-file-system ./*.root
