//! A `FileStore` in a forked child. It has a process of its own, because other tests' threads hold locks.

use asterism_client::{FileStore, StateStore};

#[test]
fn daemon_continues_its_store_unless_another_client_has_written_it() {
    for has_other_client in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let mut store = FileStore::open(&directory).unwrap();
        store.save_state(b"first").unwrap();
        let (mut reader, writer) = std::io::pipe().unwrap();
        // SAFETY: This binary has one test, so no other thread holds a lock.
        let process_id = unsafe { libc::fork() };
        if process_id == 0 {
            drop(writer);
            _ = std::io::copy(&mut reader, &mut std::io::sink());
            let has_failed = store.save_state(b"daemon").is_err();
            // SAFETY: It ends the child before that returns to the test harness.
            unsafe { libc::_exit(has_failed.into()) };
        }
        drop(store);
        if has_other_client {
            let mut other_store = FileStore::open(&directory).unwrap();
            other_store.save_state(b"other").unwrap();
        }
        drop(writer);
        let mut status = -1;
        // SAFETY: `status` is writable.
        unsafe { libc::waitpid(process_id, &mut status, 0) };
        assert_eq!(libc::WEXITSTATUS(status), i32::from(has_other_client));
    }
}
