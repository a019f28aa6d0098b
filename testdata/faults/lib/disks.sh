# Disks that are small, fragile or shared.

# own_disk SIZE: runs the script again in a mount namespace of its own, where ./disk is a file system of that size in memory.
own_disk() {
  if [ -z "${HAS_OWN_DISK:-}" ]; then
    unshare -rm true || broke "this needs unshare -rm"
    HAS_OWN_DISK=1 unshare -rm bash "$SCRIPT" "$T"; exit
  fi
  mkdir disk; must mount -t tmpfs -o "size=$1" tmpfs disk; mounts+=("$W/disk")
}
# leave SIZE: fills that disk, but for so much.
leave() { head -c 32M /dev/zero >disk/filler 2>/dev/null; truncate -s "-$1" disk/filler; }
# fragile: mounts ./disk, which keeps through a power cut only what was synced. order WORDS...: see fragile.py.
fragile() {
  mkdir disk; python3 "$FAULTS/lib/fragile.py" "$W/disk" >fragile.said 2>&1 &
  within 10 test -e disk/.orders || broke "this needs FUSE: $(cat fragile.said)"
  mounts+=("$W/disk")
}
order() { echo "$*" >>"$W/disk/.orders" || broke "the disk took no order"; }
# on_disk NAME: clones the host to ./disk, as that laptop.
on_disk() { must "$T" clone "$W/host" "disk/$1"; ln -s "disk/$1" "$1"; }
# flip_in_index NAME HASH OFFSET MASK: turns bits of one byte in a chunk's entry, in that laptop's packs. See docs/inside/format.md.
flip_in_index() {
  python3 - "$2" "$3" "$4" "$1"/.tabletrail/store/*.pack <<'EOF' || broke "no pack has $2"
import struct, sys
name, offset, mask, *packs = sys.argv[1:]
for path in packs:
    data = bytearray(open(path, "rb").read())
    at = data.rfind(bytes.fromhex(name))
    if at > 0 and struct.unpack_from(">Q", data, at + 32)[0] < at:
        data[at + int(offset)] ^= int(mask)
        open(path, "r+b").write(data)
        sys.exit(0)
sys.exit(1)
EOF
}
# mount_share MODE DIR MOUNT: mounts a folder through share.py, which says what each mode does.
mount_share() {
  mkdir -p "$2" "$3"; python3 "$FAULTS/lib/share.py" "$1" "$W/$2" "$W/$3" 2>"$3.errors" &
  mounts+=("$W/$3"); within 10 mountpoint -q "$3" || broke "it needs FUSE and python3-fusepy: $(cat "$3.errors")"
}

# vm MODULES QEMU-ARGS...: runs standard input on Debian's own kernel, with the program as tt, and then cuts the power.
# KERNEL names a folder into which Debian's packages linux-image and busybox-static have been unpacked with `dpkg -x`.
vm() {
  [ -x "${KERNEL:-}/bin/busybox" ] || broke "name an unpacked kernel in KERNEL"
  local version=$(ls "$KERNEL/lib/modules") bb=$KERNEL/bin/busybox m f
  [ -s "$KERNEL/lib/modules/$version/modules.dep" ] || "$bb" depmod -b "$KERNEL" "$version"
  mkdir -p vm/{bin,dev,proc,sys,tmp,m,root}; cp "$bb" vm/bin; cp "$T" vm/bin/tt; cat >vm/case
  (cd "$KERNEL"; cp --parents "lib/modules/$version/modules.dep" "$W/vm"
   for m in virtio_pci $1; do for f in $(grep "^[^:]*/$m.ko:" "lib/modules/$version/modules.dep" | tr -d :); do cp --parents "lib/modules/$version/$f" "$W/vm"; done; done)
  printf '%s\n' >vm/init '#!/bin/busybox sh' '/bin/busybox --install -s /bin; mount -t proc p /proc; mount -t sysfs s /sys; mount -t devtmpfs d /dev' \
    "for m in virtio_pci $1; do modprobe \$m; done; export HOME=/root TABLETRAIL_AUTHOR='ben <ben@example.org>'; cd /root; . /case; poweroff -nf"
  chmod +x vm/init; (cd vm; find . | cpio -o -H newc --quiet) >initrd
  timeout 120 qemu-system-x86_64 -accel tcg -cpu max -m 700 -nographic -no-reboot -nic none -vga none -kernel "$KERNEL/boot/vmlinuz-$version" \
    -initrd initrd -append "console=ttyS0 quiet loglevel=0 panic=-1" "${@:2}" </dev/null | tr -d '\r' | sed 's/.*\x1b\[2J//' | grep -av 'SeaBIOS\|Booting from\|reboot:\|^$'
}
