#!/bin/sh
# An example of an overflow zone's start_command and stop_command: overflow.sh start|stop
#
# It starts or stops systemd units over SSH. ZONE.hosts, beside the cluster file, has one
# "[USER@]HOST NODE_NAME" line per zone controller, gateway and forwarder of the zone.
# USER defaults to root, because the account galemeet can neither log in nor start a unit.
# Under systemd, put the key and known_hosts in /var/lib/galemeet/.ssh of each global controller.
# Where machines boot on demand, call the hosting provider's tool instead.
set -eu
action=$1
grep -v '^[[:space:]]*\(#\|$\)' "$GALEMEET_ZONE.hosts" >/dev/null ||
  { echo "$GALEMEET_ZONE.hosts lists no node" >&2; exit 1; }
tr -d '\r' <"$GALEMEET_ZONE.hosts" | awk -v action="$action" 'NF && $1 !~ /^#/ { print ($1 ~ /@/ ? "" : "root@") $1, "systemctl", action, "galemeet@" $2 }' |
  # xargs reads no further host after status 255, which ssh returns for an unreachable one.
  xargs -L 1 -P 64 sh -c 'ssh -n -o BatchMode=yes -o ConnectTimeout=10 -o ServerAliveInterval=3 "$@" || { echo "failed: $*" >&2; exit 1; }' sh
