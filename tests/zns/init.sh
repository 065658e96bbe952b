#!/bin/busybox sh
# shellcheck shell=dash
# The guest's first process. Usage: init NAMESPACE_COUNT PROGRAM
/bin/busybox --install -s /bin
export PATH=/bin
mkdir -p /dev /proc /sys /tmp
mount -t devtmpfs devtmpfs /dev
mount -t proc proc /proc
mount -t sysfs sysfs /sys
ip link set lo up
until [ "$(find /dev -name 'ng*n1' | wc -l)" -eq "$1" ]; do sleep 0.1; done
# Controllers are numbered in the order of their probes, so the links use their serial numbers.
for device in /sys/block/nvme*n1; do
  ln -s "${device##*/}" "/dev/$(tr -d ' ' <"$device/device/serial")"
done
"$2"
echo "guest_exit_status=$?"
poweroff -f
