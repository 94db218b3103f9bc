# A restart in a new mount namespace counted as a boot

**Found by** an independent, model-run test of upgrades and deployment files.

**Symptom.** With the cluster down, two of three relays were restarted under `unshare --mount`, as the systemd unit and Docker do. All three then answered 503 until the cluster
returned. Nodes use the same identity, so their restart made replicas wait for a missing witness.

**Cause.** `OsDisk::get_mount_id` returned the kernel's mount ID. Every mount in a new namespace has a new one, although the volume stayed mounted and cannot have been rolled back.

**Fix.** The ID is now the inode number of the volume's directory in `/sys/fs`, with the boot ID and `f_fsid`. The kernel creates that directory with the superblock, which all namespaces and bind
mounts share. The boot ID alone was rejected, because it misses a snapshot that is restored between an unmount and a mount. Other file systems, and a sandbox without `/sys`, keep the kernel's mount ID.

**Test.** `new_mount_namespace_and_bind_mount_keep_the_mount_id` in `crates/storage/tests/mount_identity.rs`. The second test there needs a loop device, and shows that a real second mount still changes the ID.
It was also run once each on XFS and btrfs.

**Cost.** In a new mount namespace, the first start after the upgrade counts as a new mount, as every such start of 0.3 did. [Elsewhere it does not](upgrade-counted-as-boot.md).
