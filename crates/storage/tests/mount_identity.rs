//! The mount ID follows the volume, and not the mount namespace of the process.

#![cfg(target_os = "linux")]

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use asterism_storage::{Disk, OsDisk};

#[test]
fn new_mount_namespace_and_bind_mount_keep_the_mount_id() {
    let directory = tempfile::tempdir().unwrap();
    let script = r#"mount --bind "$0" "$0" && echo && read line"#;
    let ids = collect_mount_ids(&["--map-root-user"], script, directory.path());
    assert_eq!(ids, [OsDisk::new(directory.path()).unwrap().get_mount_id()]);
}

#[test]
#[ignore = "needs root and a loop device"]
fn second_mount_of_a_volume_changes_the_mount_id() {
    let directory = tempfile::tempdir().unwrap();
    let script = r#"mkfs.ext4 -q "$0/image" 16M >&2 && for index in 1 2; do
        mount -o loop "$0/image" "$0" && echo && read line && umount "$0"
    done"#;
    let ids = collect_mount_ids(&[], script, directory.path());
    assert!(ids.len() == 2 && ids[0] != ids[1], "{ids:?}");
}

/// Runs `script` in a new mount namespace, and returns the ID of `directory` there at each line
/// that it prints.
fn collect_mount_ids(options: &[&str], script: &str, directory: &Path) -> Vec<String> {
    let mut child = Command::new("unshare")
        .args(options)
        .args(["--mount", "sh", "-c", script])
        .arg(directory)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let path = format!("/proc/{}/root{}", child.id(), directory.display());
    let mut stdin = child.stdin.take().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let ids = Vec::from_iter(lines.map(|_| {
        let id = OsDisk::new(&path).unwrap().get_mount_id();
        std::io::Write::write_all(&mut stdin, b"\n").unwrap();
        id
    }));
    assert!(child.wait().unwrap().success());
    ids
}
