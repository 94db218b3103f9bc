//! Each real store must answer like the simulation's.

use std::fs;
use std::sync::Arc;

use asterism_report_log::{
    MemoryStore, ReportLogConfig, Store, StoreRequest, StoreResponse, UnsuitableBucket,
};
use asterism_s3::testing::{create_bucket, enable_versioning, start_seaweedfs};
use futures::future::join_all;

/// SeaweedFS lists a directory `a` before a file `a.1`, unlike S3. The log has no such pair.
const KEYS: [&str; 7] = [
    "e/1/a/2",
    "e/1/a0",
    "e/1/a/1/x",
    "e/1/-",
    "e/1/b",
    "e/10/a",
    "f",
];

/// The deletion of epoch 1 removes only the first two.
const EPOCH_KEYS: [&str; 5] = [
    "epochs/1/keys/0123456789abcdef-0123456789abcdef",
    "epochs/1/log/0123456789abcdef/0000000000000/000",
    "epochs/1/log/notes",
    "epochs/1/manifest.json",
    "epochs/10/log/0123456789abcdef/0000000000000/000",
];

fn create_object(key: &str, content: &str) -> StoreRequest {
    StoreRequest::Create {
        key: key.into(),
        content: content.to_owned().into(),
    }
}

fn list_reads() -> Vec<StoreRequest> {
    let mut requests = Vec::new();
    let markers = ["closes/0000000001", "closes/0000000002", "closes/000000000"];
    for key in KEYS.into_iter().chain(EPOCH_KEYS).chain(markers) {
        requests.push(StoreRequest::Read { key: key.into() });
        requests.push(StoreRequest::Find { key: key.into() });
    }
    for prefix in ["e", "e/1", "epochs", "absent"] {
        for start_after in KEYS.map(Some).into_iter().chain([None, Some("e/1/a/15")]) {
            requests.extend([2, 100].map(|max_count| StoreRequest::List {
                prefix: prefix.into(),
                start_after: start_after.map(Into::into),
                max_count,
            }));
        }
    }
    // The log never starts a listing outside of its prefix.
    requests.retain(|request| match request {
        StoreRequest::List {
            prefix,
            start_after: Some(key),
            ..
        } => key.starts_with(&format!("{prefix}/")),
        _ => true,
    });
    requests
}

async fn compare_with_memory_store(store: &dyn Store) {
    let mut requests = Vec::from(KEYS.map(|key| create_object(key, key)));
    requests.extend([
        create_object("e/1/b", "other content"),
        create_object("e/1/b", "e/1/b"),
        create_object("closes/0000000001", ""),
    ]);
    requests.extend(EPOCH_KEYS.map(|key| create_object(key, key)));
    for deletion in [
        StoreRequest::Delete {
            keys: vec!["e/1/a/2".into(), "e/1/absent".into()],
        },
        StoreRequest::Erase {
            key: "e/1/b".into(),
        },
        StoreRequest::Erase {
            key: "absent/b".into(),
        },
        StoreRequest::DeleteAll {
            prefix: "epochs/1".into(),
        },
        StoreRequest::DeleteAll {
            prefix: "absent".into(),
        },
    ] {
        requests.extend(list_reads());
        requests.push(deletion);
    }
    requests.extend(list_reads());
    let mut model = MemoryStore::default();
    for request in requests {
        let expected = Ok(model.execute_request(request.clone()));
        // The `Find` of the same key proves it.
        let result = match store.execute_request(request.clone()).await {
            Ok(StoreResponse::NotFound) => Ok(StoreResponse::Object(None)),
            result => result,
        };
        assert_eq!(result, expected, "{request:?}");
    }
    let remaining_keys = EPOCH_KEYS.map(|key| model.objects.contains_key(key));
    assert_eq!(remaining_keys, [false, false, true, true, true]);
    let writes =
        (0..8).map(|index| store.execute_request(create_object("race", &index.to_string())));
    let results = join_all(writes).await;
    let mut winners = (0..)
        .zip(&results)
        .filter(|(_, result)| **result == Ok(StoreResponse::Done));
    let (winner, _) = winners.next().unwrap();
    assert_eq!(winners.next(), None);
    assert_eq!(
        store
            .execute_request(StoreRequest::Read { key: "race".into() })
            .await,
        Ok(StoreResponse::Object(Some(winner.to_string().into())))
    );
}

fn open_directory(directory: &std::path::Path) -> Arc<dyn Store> {
    let config = ReportLogConfig {
        directory: Some(directory.into()),
        s3: None,
    };
    config.open_store().unwrap()
}

#[tokio::test]
async fn directory_answers_like_the_memory_store() {
    let directory = tempfile::tempdir().unwrap();
    compare_with_memory_store(&*open_directory(directory.path())).await;
}

#[tokio::test]
async fn missing_directory_is_an_outage_and_not_an_empty_log() {
    let parent = tempfile::tempdir().unwrap();
    let store = open_directory(&parent.path().join("mount"));
    for request in list_reads().into_iter().chain([create_object("a", "")]) {
        let error = store.execute_request(request).await.unwrap_err();
        assert!(error.0.contains("report_log.directory"), "{error}");
    }
    assert_eq!(parent.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn erasure_overwrites_a_key_and_the_file_of_its_interrupted_write() {
    let directory = tempfile::tempdir().unwrap();
    let (store, path) = (open_directory(directory.path()), directory.path());
    store
        .execute_request(create_object("e/key", "secret"))
        .await
        .unwrap();
    fs::write(path.join("e/key#1"), "secret").unwrap();
    fs::write(path.join("e/keys"), "other").unwrap();
    // A second link shows what the freed blocks would have.
    fs::hard_link(path.join("e/key"), path.join("link-1")).unwrap();
    fs::hard_link(path.join("e/key#1"), path.join("link-2")).unwrap();
    store
        .execute_request(StoreRequest::Erase {
            key: "e/key".into(),
        })
        .await
        .unwrap();
    for link in ["link-1", "link-2"] {
        assert_eq!(fs::read(path.join(link)).unwrap(), [0; 6], "{link}");
    }
    assert_eq!(path.join("e").read_dir().unwrap().count(), 1);
}

#[tokio::test]
#[ignore = "needs SeaweedFS (weed) on PATH"]
async fn bucket_answers_like_the_memory_store_unless_it_is_missing_or_versioned() {
    let directory = tempfile::tempdir().unwrap();
    let (_server, endpoint) = start_seaweedfs(directory.path());
    let mut s3 = create_bucket(directory.path(), &endpoint, "log").await;
    s3.prefix = "eu/production/".into();
    let mut config = ReportLogConfig {
        directory: None,
        s3: Some(s3.clone()),
    };
    compare_with_memory_store(&*config.open_store().unwrap()).await;

    enable_versioning(&s3).await;
    let error = config.check_bucket().await.unwrap_err();
    assert!(
        matches!(error.downcast_ref(), Some(UnsuitableBucket::Versioned(_))),
        "{error:#}"
    );
    let read_request = StoreRequest::Read { key: "f".into() };
    for (bucket, expected) in [("log", "has versioning"), ("absent", "status 404")] {
        config.s3.as_mut().unwrap().bucket = bucket.into();
        let store = config.open_store().unwrap();
        let error = store
            .execute_request(read_request.clone())
            .await
            .unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}
