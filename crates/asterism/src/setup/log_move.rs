//! Completes a move of the report log: checks the copy, and deletes the original.
//!
//! A former location that keeps its objects looks like the log. `recover` would continue from it if
//! a configuration from a backup named it, and it would keep sealed reports after their close.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use asterism_report_log::{
    ObjectEntry, ReportLogConfig, Store, StoreRequest, StoreResponse, is_epoch_object_key,
};

const PAGE_SIZE: usize = 1000;
/// The snapshots come first, because without them no node and no recovery uses a store.
const PREFIXES: [&str; 5] = ["facts", "epochs", "results", "generations", "closes"];

struct LogMove<'a> {
    former: Arc<dyn Store>,
    new: Arc<dyn Store>,
    /// The former and the new location, if both are directories.
    directories: Option<(&'a Path, &'a Path)>,
}

/// Deletes the log in `former`, provided that `new` is another store and has each of its objects.
/// After an interruption, another call continues.
pub async fn finish_log_move(former: &ReportLogConfig, new: &ReportLogConfig) -> Result<()> {
    let log_move = LogMove {
        former: former.open_store()?,
        new: new.open_store()?,
        directories: former.directory.as_deref().zip(new.directory.as_deref()),
    };
    ensure_distinct_stores(&*log_move.former, &*log_move.new).await?;
    for should_delete in [false, true] {
        for prefix in PREFIXES {
            let mut start_after = None;
            while let Some(last_key) =
                process_page(&log_move, (prefix, start_after), should_delete).await?
            {
                start_after = Some(last_key);
            }
        }
    }
    Ok(())
}

/// Two paths or endpoints can lead to one store, whose only copy of the log must not be deleted.
async fn ensure_distinct_stores(former: &dyn Store, new: &dyn Store) -> Result<()> {
    let key = format!("move-check-{:016x}", rand::random::<u64>());
    let request = StoreRequest::Create {
        key: key.clone(),
        content: Default::default(),
    };
    new.execute_request(request).await?;
    let response = (former.execute_request(StoreRequest::Find { key: key.clone() })).await;
    (new.execute_request(StoreRequest::Delete { keys: vec![key] })).await?;
    ensure!(
        response.context(
            "cannot read the former location; if it no longer exists, or this machine does not reach \
             it, edit [report_log] in each config.toml instead"
        )? == StoreResponse::Entries(Vec::new()),
        "both locations lead to the same store; edit [report_log] in each config.toml instead"
    );
    Ok(())
}

/// Checks the copies of one page of `former`. Returns the page's last key, unless it is empty.
async fn process_page(
    log_move: &LogMove<'_>,
    (prefix, start_after): (&str, Option<String>),
    should_delete: bool,
) -> Result<Option<String>> {
    let (former, new) = (&*log_move.former, &*log_move.new);
    let mut entries = list_page(former, prefix, start_after.clone()).await?;
    let Some(last_key) = entries.last().map(|entry| entry.key.clone()) else {
        return Ok(None);
    };
    entries.retain(|entry| is_log_key(&entry.key));
    let (mut new_sizes, mut new_start) = (BTreeMap::new(), start_after);
    while new_start.as_ref() < Some(&last_key) {
        let page = list_page(new, prefix, new_start).await?;
        let Some(last) = page.last() else { break };
        new_start = Some(last.key.clone());
        new_sizes.extend(page.into_iter().map(|entry| (entry.key, entry.size_bytes)));
    }
    let (mut erased_keys, mut keys) = (Vec::new(), Vec::new());
    for ObjectEntry { key, size_bytes } in entries {
        ensure!(
            new_sizes.get(&key) == Some(&size_bytes),
            "the new location lacks {key} with {size_bytes} bytes; stop the nodes, copy the objects \
             again, and repeat the command"
        );
        let is_linked = (log_move.directories).map_or(Ok(false), |(former, new)| {
            detect_hard_link(&former.join(&key), &new.join(&key))
        })?;
        // An erasure overwrites the file, which would destroy a linked copy too.
        match key.contains("/keys/") && !is_linked {
            true => erased_keys.push(key),
            false => keys.push(key),
        }
    }
    if should_delete {
        for key in erased_keys {
            former.execute_request(StoreRequest::Erase { key }).await?;
        }
        if !keys.is_empty() {
            (former.execute_request(StoreRequest::Delete { keys })).await?;
        }
    }
    Ok(Some(last_key))
}

/// Returns whether the file at `former_path` has a further name, such as `new_path`. Fails if
/// `new_path` would not outlast its removal, as behind a symbolic link.
fn detect_hard_link(former_path: &Path, new_path: &Path) -> Result<bool> {
    let get_directory_id = |path: &Path| {
        let metadata = fs::metadata(path.parent().unwrap_or(path))?;
        anyhow::Ok((metadata.dev(), metadata.ino()))
    };
    let former = fs::symlink_metadata(former_path)?;
    ensure!(
        former.is_file()
            && fs::symlink_metadata(new_path)?.is_file()
            && get_directory_id(former_path)? != get_directory_id(new_path)?,
        "{} and {} may be the same file; copy the objects without symbolic links",
        former_path.display(),
        new_path.display()
    );
    Ok(former.nlink() > 1)
}

/// Another program, such as the archive, may share the location.
fn is_log_key(key: &str) -> bool {
    match key.split_once('/') {
        Some(("facts" | "generations" | "closes", name)) => name.parse::<u64>().is_ok(),
        _ => is_epoch_object_key(key),
    }
}

async fn list_page(
    store: &dyn Store,
    prefix: &str,
    start_after: Option<String>,
) -> Result<Vec<ObjectEntry>> {
    let request = StoreRequest::List {
        prefix: prefix.into(),
        start_after,
        max_count: PAGE_SIZE,
    };
    match store.execute_request(request).await? {
        StoreResponse::Entries(entries) => Ok(entries),
        _ => bail!("the store has answered the listing of {prefix}/ without entries"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FOREIGN_KEY: &str = "results/0/manifest.json";

    fn list_log_keys() -> Vec<String> {
        let id = "0123456789abcdef";
        let objects = (0..1100).map(|index| format!("epochs/0/log/{id}/0000000000000/{index:03x}"));
        let others = [
            format!("facts/{:020}", 1),
            format!("epochs/0/keys/{id}-{id}"),
        ];
        objects.chain(others).collect()
    }

    fn create_store(directory: &Path, keys: &[String]) -> ReportLogConfig {
        for path in keys.iter().map(|key| directory.join(key)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "content").unwrap();
        }
        ReportLogConfig {
            directory: Some(directory.into()),
            s3: None,
        }
    }

    #[tokio::test]
    async fn original_is_deleted_only_if_another_store_has_all_of_it() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), list_log_keys());
        let [former_path, new_path] = ["former", "new"].map(|name| directory.path().join(name));
        let count_files = |path: &Path| keys.iter().filter(|key| path.join(key).exists()).count();
        let former = create_store(&former_path, &keys);
        create_store(&former_path, &[FOREIGN_KEY.into()]);
        let new = create_store(&new_path, &keys);

        let error = finish_log_move(&former, &former).await.unwrap_err();
        assert!(error.to_string().contains("the same store"), "{error}");
        fs::write(new_path.join(&keys[1050]), "short").unwrap();
        let error = finish_log_move(&former, &new).await.unwrap_err();
        assert!(error.to_string().contains(&keys[1050]), "{error}");
        assert_eq!(count_files(&former_path), keys.len());

        create_store(&new_path, &keys[1050..1051]);
        for _ in 0..2 {
            finish_log_move(&former, &new).await.unwrap();
            assert_eq!(count_files(&former_path), 0);
        }
        assert_eq!(count_files(&new_path), keys.len());
        assert!(former_path.join(FOREIGN_KEY).exists());
    }

    #[tokio::test]
    async fn copy_with_hard_links_stays_intact_and_one_with_a_symbolic_link_is_refused() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), &list_log_keys()[1099..]);
        let [former_path, new_path] = ["former", "new"].map(|name| directory.path().join(name));
        let (former, new) = (
            create_store(&former_path, keys),
            create_store(&new_path, keys),
        );
        let linked_path = new_path.join("epochs");
        fs::rename(&linked_path, new_path.join("copy")).unwrap();
        std::os::unix::fs::symlink(former_path.join("epochs"), &linked_path).unwrap();
        let error = finish_log_move(&former, &new).await.unwrap_err();
        assert!(error.to_string().contains("the same file"), "{error}");

        fs::remove_file(&linked_path).unwrap();
        fs::rename(new_path.join("copy"), &linked_path).unwrap();
        for key in keys {
            fs::remove_file(new_path.join(key)).unwrap();
            fs::hard_link(former_path.join(key), new_path.join(key)).unwrap();
        }
        finish_log_move(&former, &new).await.unwrap();
        for key in keys {
            assert_eq!(fs::read(new_path.join(key)).unwrap(), b"content");
            assert!(!former_path.join(key).exists());
        }
    }
}
