//! Fails each change of a file by each command in turn. The directory must then be as before, so
//! that a repetition does what the first attempt would have done.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Parser;
use tempfile::TempDir;
use walkdir::WalkDir;

use super::{Command, run_command};
use crate::files::faults::run_with_faults;
use crate::files::revert_interrupted_command;

/// Nothing listens on these ports, and the tests of running clusters use higher ones.
const INIT: &str = "init --tls --nodes 3 --relays 3 --base-port 15000";

/// In `line`, `D/` stands for `directory`.
fn run_line(directory: &Path, line: &str) -> Result<()> {
    let line = format!("asterism {line} --directory D/");
    let directory = format!("{}/", directory.display());
    let words = line.split(' ').map(|word| word.replace("D/", &directory));
    run_command(Command::try_parse_from(words)?)
}

fn create_directory(lines: &[&str]) -> TempDir {
    let directory = TempDir::new().unwrap();
    for line in lines {
        run_line(directory.path(), line).expect(line);
    }
    directory
}

/// Returns the content of each file, and `None` for each directory.
fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let paths = (WalkDir::new(directory).into_iter()).map(|entry| entry.unwrap().into_path());
    paths
        .map(|path| (path.clone(), fs::read(path).ok()))
        .collect()
}

/// Runs `line` while the changes with `indices` fail. Returns false if it has made fewer changes.
fn interrupt_line(directory: &Path, line: &str, indices: Range<usize>) -> bool {
    let (result, has_fault) = run_with_faults(indices.clone(), || run_line(directory, line));
    assert_eq!(
        result.is_err(),
        has_fault,
        "{line} with {indices:?}: {result:?}"
    );
    has_fault
}

/// Runs each of `lines` with every fault, and then without one.
fn check_lines(setup_lines: &[&str], lines: &[&str]) {
    let root = create_directory(setup_lines);
    let directory = root.path();
    for line in lines {
        let expected = read_tree(directory);
        let assert_unchanged = |index| {
            let actual = read_tree(directory);
            let mut paths = actual.keys().chain(expected.keys());
            let changed_path = paths.find(|path| actual.get(*path) != expected.get(*path));
            assert_eq!(
                changed_path, None,
                "{line}, after a fault at change {index}"
            );
        };
        let mut index = 0;
        while interrupt_line(directory, line, index..index + 1) {
            assert_unchanged(index);
            // After a kill, no further change happens. The next command is killed too.
            assert!(interrupt_line(directory, line, index..usize::MAX));
            let _ = run_with_faults(1..usize::MAX, || revert_interrupted_command(directory));
            revert_interrupted_command(directory).unwrap();
            assert_unchanged(index);
            index += 1;
        }
        assert!(
            read_tree(directory) != expected,
            "{line} has changed nothing"
        );
    }
}

#[test]
fn interrupted_init_changes_nothing() {
    check_lines(&[], &["init --nodes 1 --relays 0 --base-port 15000"]);
    check_lines(&[], &["randomness init --tls"]);
}

#[test]
fn interrupted_signing_key_command_changes_nothing() {
    let lines = [
        "signing-key rotate",
        "signing-key create-standby D/standby",
        "signing-key rotate --standby D/standby",
        "signing-key retire --yes",
    ];
    check_lines(&[INIT], &lines);
}

#[test]
fn interrupted_certificates_command_changes_nothing() {
    let lines = [
        "certificates add-authority",
        "certificates add-authority --party randomness",
        "certificates add-authority --party relay",
        "certificates renew",
        "certificates retire-authority",
        "certificates retire-authority --party relay",
    ];
    check_lines(&[INIT, "relay export"], &lines);
}

#[test]
fn interrupted_tokens_command_changes_nothing() {
    let lines = [
        "tokens rotate --role relay",
        "tokens retire --role relay --force",
        "tokens rotate --role submitter",
        "tokens activate --role submitter",
        "tokens issue analyst --closed-epochs",
        "tokens revoke analyst",
    ];
    check_lines(&[INIT, "relay export"], &lines);
}

#[test]
fn interrupted_randomness_command_changes_nothing() {
    let lines = [
        "randomness add",
        "randomness set-public-urls https://a.example,https://b.example",
        "randomness remove 1",
        "schedule add daily=1d",
    ];
    check_lines(&[INIT], &lines);
}

#[test]
fn interrupted_relay_command_changes_nothing() {
    let lines = [
        "relay export",
        "relay init --tls --base-port 15100",
        "relay add",
        "relay set-zones a,b,c",
        "relay set-public-urls https://a.example,https://b.example",
        "relay disable-forwarding",
        "relay enable-forwarding",
    ];
    check_lines(&["init --tls --relays 0 --base-port 15000"], &lines);
}

#[test]
fn interrupted_command_of_a_separate_relay_operator_changes_nothing() {
    let cluster = create_directory(&["init --relays 0 --base-port 15000", "relay export"]);
    let path = cluster.path().join("gateways.json");
    let former_path = path.with_extension("former");
    fs::copy(&path, &former_path).unwrap();
    for line in ["tokens rotate --role relay", "tokens activate --role relay"] {
        run_line(cluster.path(), line).unwrap();
    }
    let init = format!("relay init --gateways {}", former_path.display());
    let update = format!("relay update {}", path.display());
    check_lines(&[], &[&init, &update, "relay remove 1"]);
}

#[test]
fn repetition_of_a_killed_retirement_removes_one_key() {
    let root = create_directory(&[INIT, "signing-key rotate", "signing-key rotate"]);
    let line = "signing-key retire --yes";
    assert!(interrupt_line(root.path(), line, 3..usize::MAX));
    // The append of a further record was partial.
    let log_path = root.path().join(".undo-log");
    let log = fs::read_to_string(&log_path).unwrap();
    fs::write(&log_path, log + "{\"file\":{\"pa").unwrap();
    let temporary_path = root.path().join("node-2/.asterism-tmp-abcdef");
    fs::write(&temporary_path, "secret").unwrap();
    run_line(root.path(), line).unwrap();
    assert!(!temporary_path.exists());
    for node in ["node-1", "node-2", "node-3"] {
        let text = fs::read_to_string(root.path().join(node).join("signing-key.toml")).unwrap();
        assert_eq!(
            asterism_collector::KeyFile::parse(&text)
                .unwrap()
                .entries
                .len(),
            2
        );
    }
}

#[test]
fn rollback_destroys_no_later_edit_and_no_data_of_a_started_server() {
    for name in ["relay-1/config.toml", "relay-4/data"] {
        let root = create_directory(&[INIT]);
        let (directory, path) = (root.path(), root.path().join(name));
        let mut index = 0;
        while !fs::read_to_string(directory.join("relays.json"))
            .unwrap()
            .contains("\"number\": 4")
        {
            revert_interrupted_command(directory).unwrap();
            assert!(interrupt_line(directory, "relay add", index..usize::MAX));
            index += 1;
        }
        fs::write(&path, "# edited").unwrap();
        let expected = read_tree(directory);
        let error = run_line(directory, "relay add").unwrap_err();
        assert!(
            format!("{error:#}").contains(&format!("{name} has changed")),
            "{error:#}"
        );
        assert!(read_tree(directory) == expected);
    }
}

#[test]
fn concurrent_commands_keep_each_change() {
    let root = create_directory(&[INIT]);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| run_line(root.path(), "relay add").unwrap());
        }
    });
    let service = crate::setup::RelayService::load_own(root.path()).unwrap();
    assert_eq!(service.relays.len(), 7);
}
