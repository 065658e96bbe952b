# Operator errors that defeated the three copies

Three mistakes were reproduced with version 0.1.0.

## Spellings of one failure domain

`rack-1`, `Rack-1` and `"rack-1 "` were three domains, so a segment could have all its replicas in one rack.

- **Refusing a second spelling at registration** does nothing for spellings that etcd already stores, and a target that is
  refused after an upgrade takes its data with it.
- **Normalizing in the controller** was chosen. It is the only reader of node records, so the map, the status and a rebuild
  all see one name. Repair already replaces a replica that shares a domain with another, so old segments spread by
  themselves. The record keeps the configured spelling. A target whose spelling collides with another's may change its
  domain without a drain: otherwise a cluster that really had racks `a` and `A` would have two domains and no way back.

## Unmounted disks

A file drive is created if its file is missing, which is also true under an empty mount point. Three such targets
acknowledged writes that disappeared when the disks were mounted.

| Option | Why not |
| --- | --- |
| Never format without a command | One or two replaced targets must rejoin unattended |
| Store each path's mount point, and compare | It does not apply to devices, memory drives or bind mounts, and a replaced disk may be mounted elsewhere |
| Release the third target once repair has finished | With little data, repair finishes in seconds, and all three hidden drives then take writes |

The choice is one etcd key that lists the targets with replacement drives, changed by CAS. Two failure domains may enter
it, and a third is withheld until `zonestore admit`. The controller empties it at full redundancy, and health is not `ok`
before that, so replacing drives one after another never needs the command.

The first version considered only empty drives. But the files that an earlier mistake left under a mount point are listed
in etcd and look current. So a drive is also a replacement if an absent drive has served more recently.

What remains: unmounting three targets one at a time, with health `ok` in between, is the same sequence of events as
replacing them. The data is then on the files under the mount points, and mounting one disk at a time preserves it.

## Hostname

The default name contains the hostname, and drives are bound to the name. After a change, every drive was foreign, and the
log advised wiping it. A better message alone would still have started the repair of the whole target, so a target
without a configured name now takes the name on its drives. No message advises erasing a foreign drive.
